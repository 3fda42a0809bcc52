package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.simulation.cluster.Machine;
import io.muster.storage.Store;
import io.muster.storage.StoreSettings;
import io.muster.storage.StoreThreads;
import io.muster.storage.log.LogStore;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A folder says that it has started over at a late epoch, but has lost the history that began there. */
class HalfSavedStartOverTest extends Story {
    private static final int FIRST_EPOCH_KEY = -105;

    @Test
    void aStrayCopyOfItStopsBesideTheTrueProcess() {
        add(1);
        c.crash();
        Machine stray = cluster.copyToNewMachine(c);
        saveFirstEpoch(stray, 8000);
        c.start();
        untilHealthy();

        stray.start();
        within(20 * SECOND, () -> !stray.isMember());
        assertThat(c.isMember()).isTrue();
        assertReturns(send(GET), 1);
    }

    private static void saveFirstEpoch(Machine stopped, long number) {
        Queue<Runnable> tasks = new ArrayDeque<>();
        StoreThreads threads = new StoreThreads(tasks::add, tasks::add, tasks::add, tasks::add, e -> {
            throw new UncheckedIOException(e);
        });
        Store store = new LogStore(stopped.drive().disk(), StoreSettings.defaults(), threads, new SplittableRandom(1));
        store.load();
        store.saveRecord(FIRST_EPOCH_KEY, new ByteWriter().varint(number).toArray());
        store.flush();
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
