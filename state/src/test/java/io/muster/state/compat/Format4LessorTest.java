package io.muster.state.compat;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.step;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.LeaseHolder;
import io.muster.state.Pieces;
import io.muster.state.Replica;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What becomes of release 0.4.0's queues and semaphores, whichever way they reach this release. */
class Format4LessorTest {
    private Replica group = new Replica().under(LogRules.VERSION_4);

    enum Way {
        LOG,
        SNAPSHOT,
        BACKUP
    }

    @ParameterizedTest
    @EnumSource
    void leasesKeepTheirNumbersAndTheirTimeAndWaitsEnd(Way way) {
        group.send(generated(1, 1).call("semaphore", "gpu", "init", 2));
        group.send(step("ada", "lock").call("semaphore", "gpu", "acquire", 1));
        group.send(generated(1, 2).call("semaphore", "gpu", "acquire", 1, 60_000));
        group.send(generated(2, 1).call("semaphore", "gpu", "acquire", 1));
        group.pass(1000);
        upgrade(way);

        LeaseHolder next = LeaseHolder.ofSemaphore("gpu", 3);
        group.pass(58_999);
        assertThat(group.call(next.call("available"))).isEqualTo(0L);
        group.pass(1);
        assertThat(group.call(next.call("available"))).isEqualTo(1L);
        assertThat(group.call(next.acquire(1))).isEqualTo(3L);
        assertThat(group.call(next.call("release", 2))).isEqualTo(Status.LEASE_LOST);
        assertThat(group.call(next.call("release", 1))).isEqualTo(true);
    }

    @ParameterizedTest
    @EnumSource
    void itemsStayAndAStepThatWaitedTakesAfresh(Way way) {
        group.send(generated(1, 1).call("queue", "stocked", "put", "kept"));
        group.send(step("ada", "job").call("queue", "empty", "take"));
        upgrade(way);

        assertThat(group.call(LeaseHolder.ofQueue("stocked", 2).receive())).isEqualTo(List.of(1L, "kept"));
        LeaseHolder rerun = LeaseHolder.ofQueue("empty", 3);
        group.send(rerun.call("put", "new"));
        group.send(rerun.receive());
        assertThat(group.call(step("ada", "job").call("queue", "empty", "confirm-take", 1)))
                .isEqualTo(List.of(1L, "new"));
    }

    private void upgrade(Way way) {
        Replica fromBackup = new Replica();
        byte[] backup = Pieces.inOneBatch(group.state);
        fromBackup.send(Caller.logged().call("$range", "0", "restore-begin", 1, "b"));
        fromBackup.send(Caller.logged().call("$range", "0", "restore-load", 1, 1, backup, true));
        fromBackup.send(Caller.logged().call("$range", "0", "restore-finish", 1));
        Replica fromSnapshot = new Replica(Replica.restore(Replica.drain(group.state.freeze())));
        fromSnapshot.under(LogRules.CURRENT).pass(0);
        group.under(LogRules.CURRENT).pass(0);
        assertThat(fromSnapshot.digest()).isEqualTo(group.digest());

        group = switch (way) {
            case LOG -> group;
            case SNAPSHOT -> fromSnapshot;
            case BACKUP -> fromBackup;
        };
        assertThat(group.state.view().waiterCount()).isZero();
        group.reload();
    }
}
