package io.muster.integration;

import static io.muster.integration.HalfDoneWorkers.STATE;
import static io.muster.integration.HalfDoneWorkers.count;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.muster.cli.local.JvmFlags;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.SharedQueue;
import io.muster.protocol.Status;
import io.muster.server.net.Address;
import io.muster.storage.disk.FileDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The reruns of {@link HalfDoneWorkers} carry on or are refused, with {@code take} in place of {@code receive}. The folder was
 * made by {@code scripts/record-half-done-workers}.
 */
@Timeout(300)
class HalfDoneWorkersIT {
    private static NodeProcess node;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        node = new NodeProcess(0, folder, Address.parse("127.0.0.1:" + SparePorts.reserve()));
        Files.createDirectories(node.data().getParent());
        ReleasedFolders.unpack(Path.of("src/test/resources/data-half-done-workers/0.6.0.zip"), node.data());
        ReleasedFolders.giveOwnMark(node);
        node.start(JvmFlags.forOneOf(3, false), List.of());
        ReleasedFolders.vouchIfAsked(new Shell(folder), node.address());
    }

    @AfterAll
    static void stop() throws Exception {
        node.kill();
        FileDisk.removeMark(node.data());
    }

    @Test
    void oneThatOnlyTookCarriesOnUnchanged() {
        try (Muster worker = rerun("took")) {
            assertThat(worker.resume()).contains(STATE);
            assertThat(count(worker)).isEqualTo(1);
            assertThat(worker.step("job").queue("jobs").take()).isEqualTo("y");
            assertThat(worker.queue("jobs").take()).isEqualTo("z");
            assertThat(count(worker)).isEqualTo(2);
        }
    }

    @Test
    void oneThatConfirmedIsRefusedItsReceiveAndTakesTheSameItem() {
        try (Muster worker = rerun("confirmed")) {
            assertThat(worker.resume()).isEmpty();
            assertRefused(worker.queue("jobs")::receive, Status.BAD_ARGUMENT, "use take");

            assertThat(worker.queue("jobs").take()).isEqualTo("x");
            assertThat(count(worker)).isEqualTo(1);
            assertThat(worker.queue("jobs").take()).isEqualTo("y");
            assertThat(count(worker)).isEqualTo(2);
        }
    }

    @Test
    void oneThatConfirmedInAStepCarriesOnFromItsCheckpoint() {
        try (Muster worker = rerun("confirmed-in-step")) {
            assertThat(worker.resume()).contains(STATE);
            assertThat(count(worker)).isEqualTo(1);
            assertThat(worker.step("job").queue("jobs").take()).isEqualTo("x");
            assertThat(count(worker)).isEqualTo(2);
        }
    }

    @Test
    void anItemThatWasHeldReturnsToItsQueue() {
        try (Muster worker = rerun("held")) {
            SharedQueue jobs = worker.queue("jobs");
            assertThat(List.of(jobs.take(), jobs.take(), jobs.take())).containsExactlyInAnyOrder("x", "y", "z");
            assertThat(jobs.size()).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"released, , 3", "released-in-step, job, 2", "passed, job, 2"})
    void oneThatGaveAnItemBackDivergesThereAndTakesNothing(String story, String key, long itemsLeft) {
        for (int run = 0; run < 2; run++) {
            try (Muster worker = rerun(story)) {
                worker.resume();
                Muster view = key == null ? worker : worker.step(key);

                assertRefused(view.queue("jobs")::take, Status.DIVERGED, "give this worker a new name");

                assertThat(worker.unrecorded().queue("jobs").size()).isEqualTo(itemsLeft);
                worker.checkpoint(STATE);
            }
        }
    }

    private static Muster rerun(String story) {
        return Muster.builder()
                .addresses(node.address())
                .pinned()
                .namespace(story)
                .clientName("ada")
                .connect();
    }

    private static void assertRefused(ThrowingCallable call, Status status, String advice) {
        assertThatExceptionOfType(DidNotHappenException.class)
                .isThrownBy(call)
                .withMessageContaining(advice)
                .returns(status, MusterException::status);
    }
}
