package io.muster.objects.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.values.FakeHost;
import io.muster.objects.values.FakeHost.Reply;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The object is rebuilt from its saved parts before each worker's step. */
class RunCallsTest {
    private static final int NO_LIMIT = -1;
    private static final int UNKNOWN = -1;

    private final FakeHost host = new FakeHost(RunCalls.TYPE);
    private long driver;
    private long submitted;
    private long collected;
    private int workers;

    private final class Worker {
        final Object lease =
                host.call("acquire", new ByteWriter().i64(0).i64(++workers).toArray(), 1);
        long millisLeft = NO_LIMIT;
        boolean isNew = true;
        long before;

        Reply ask() {
            host.reload();
            return host.send("next", driver, lease, "ada", millisLeft, isNew, before);
        }

        List<Long> take() {
            return numbersIn(ask().value());
        }

        Object finish(long kept, int batchSize, long millis, long... numbers) {
            List<Object> arguments = new ArrayList<>(List.of(driver, lease, kept, batchSize, millis));
            Arrays.stream(numbers).forEach(number -> arguments.addAll(List.of(number, new byte[1])));
            host.reload();
            return host.call("finish", arguments.toArray());
        }

        void die() {
            host.reload();
            host.call("release", lease);
        }
    }

    @BeforeEach
    void open() {
        open(0, false);
    }

    private void open(long callLimitMillis, boolean duplicates) {
        collected = (Long) host.call("open", ++driver, 0, callLimitMillis, duplicates);
        submitted = 0;
    }

    private void submit(int count) {
        IntStream.range(0, count).forEach(each -> host.call("put", driver, ++submitted, "f", new byte[1]));
    }

    /** Makes one call, from which the object learns its function's pace. */
    private void teach(int batchSize, long millis) {
        submit(1);
        Worker teacher = new Worker();
        teacher.finish(0, batchSize, millis, teacher.take().get(0));
        teacher.die();
        collect();
    }

    private static List<Long> numbersIn(Object batch) {
        return ((List<?>) batch)
                .stream().filter(Long.class::isInstance).map(Long.class::cast).toList();
    }

    /** Each new outcome's number, with its verdict if it has one. */
    private List<String> collect() {
        List<String> outcomes = new ArrayList<>();
        Reply reply = host.send("collect", driver, collected);
        for (Object report : reply.isWaiting() ? List.of() : (List<?>) reply.value()) {
            List<?> fields = (List<?>) report;
            collected = (Long) fields.get(0);
            for (int at = 2; at < fields.size(); at += 2) {
                outcomes.add(fields.get(at) + (fields.get(at + 1) instanceof String verdict ? " " + verdict : ""));
            }
        }
        return outcomes;
    }

    @Test
    void aCallWakesAWorkerAndItsOutcomeWakesTheDriver() {
        Worker ada = new Worker();
        Reply asking = ada.ask();
        Reply collecting = host.send("collect", driver, 0);
        submit(1);
        assertThat(numbersIn(asking.value())).containsExactly(1L);
        Reply again = host.send("finish-next", driver, ada.lease, "ada", NO_LIMIT, false, 0, 0, 1, 0, 1, new byte[1]);
        assertThat((List<?>) collecting.value()).hasSize(1);
        assertThat(again.isWaiting()).isTrue();
    }

    @Test
    void aRepeatedPutAddsNothingAndARepeatedRequestGivesBackWhatWasNeverHeard() {
        submit(2);
        host.call("put", driver, 2, "f", new byte[1]);
        assertThat(host.call("waiting", driver)).isEqualTo(2L);
        Worker ada = new Worker();
        assertThat(ada.take()).containsExactly(1L);
        assertThat(ada.ask().value()).isNull();
        assertThat(ada.take()).containsExactly(1L);
    }

    @Test
    void callsThatAreHandedBackKeepTheirPlacesAndGoAlone() {
        teach(4, 0);
        submit(6);
        Worker ada = new Worker();
        assertThat(ada.take()).containsExactly(2L, 3L, 4L, 5L);
        assertThat(host.call("cancel", driver, 5)).isEqualTo(false);
        ada.finish(3, UNKNOWN, UNKNOWN, 2);
        assertThat(host.call("cancel", driver, 5)).isEqualTo(true);
        assertThat(new Worker().take()).containsExactly(4L);
        assertThat(new Worker().take()).containsExactly(6L, 7L);
        assertThat(collect()).containsExactly("2", "5 cancelled");
    }

    @Test
    void onlyDeathsWithOneCallCountAndOnlyTheFirstOutcomeDoes() {
        teach(2, 0);
        submit(2);
        Worker first = new Worker();
        assertThat(first.take()).containsExactly(2L, 3L);
        first.die();
        assertThat(host.call("cancel", driver, 3)).isEqualTo(false);
        for (int death = 0; death < 10; death++) {
            Worker doomed = new Worker();
            assertThat(doomed.take()).containsExactly(2L);
            doomed.die();
        }
        assertThat(first.finish(0, 1, 0, 2, 3)).isEqualTo(false);
        assertThat(collect()).containsExactly("2 deadly", "3");
        assertThat(((Map<?, ?>) host.call("status")).get("deaths")).isEqualTo(11L);
    }

    @Test
    void aCallThatOutlastsAWorkerGoesOnlyToANewOneAndThenFails() {
        submit(1);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(collect()).isEmpty();
            Worker limited = new Worker();
            limited.millisLeft = 3000;
            limited.isNew = false;
            if (attempt == 1) {
                assertThat(limited.ask().value()).isEqualTo("no time");
                limited.isNew = true;
            }
            assertThat(limited.take()).containsExactly(1L);
            host.advance(3000);
            limited.die();
        }
        assertThat(collect()).containsExactly("1 outlasted");
    }

    @Test
    void aWorkerThatEndsPastTheCallLimitFailsItsCallButOneThatFellSilentBeforeDoesNot() {
        open(2000, false);
        submit(1);
        new Worker().take();
        host.advance(LeaseCalls.TERM_MILLIS);
        Worker stuck = new Worker();
        assertThat(stuck.take()).containsExactly(1L);
        host.advance(2000);
        stuck.die();
        assertThat(collect()).containsExactly("1 overdue");
    }

    @Test
    void aLateCallIsDuplicatedOnceIfItsDriverAsks() {
        for (boolean duplicates : List.of(false, true)) {
            open(0, duplicates);
            teach(1, 1000);
            submit(1);
            new Worker().take();
            List<Reply> idle = List.of(new Worker().ask(), new Worker().ask());
            for (int millis = 1000; millis <= 4000; millis += 1000) {
                host.advance(1000);
                collect();
                assertThat(idle.stream().filter(Reply::isWaiting)).hasSize(duplicates && millis > 2500 ? 1 : 2);
            }
        }
    }

    @Test
    void aStandInGetsOnlyCallsThatWereOvertakenAndEndsBatching() {
        teach(2, 0);
        submit(6);
        Worker ada = new Worker();
        ada.take();
        new Worker().take();
        assertThat(host.call("look", driver, 4)).isEqualTo(Arrays.asList(true, null));
        ada.finish(2, UNKNOWN, UNKNOWN);
        assertThat(host.call("look", driver, 2)).isEqualTo(Arrays.asList(true, null));
        assertThat(host.call("look", driver, 4)).isEqualTo(List.of(true, "batch"));
        Worker standIn = new Worker();
        standIn.before = 4;
        assertThat(standIn.take()).containsExactly(3L);
        standIn.finish(0, 100, 0, 3);
        assertThat(standIn.ask().value()).isNull();
        assertThat(new Worker().take()).containsExactly(6L);
    }

    @Test
    void theStatusHasTheOldestCallsHoweverManyTheWorkers() {
        submit(150);
        for (int worker = 0; worker < 150; worker++) {
            new Worker().take();
            host.advance(1);
        }
        assertThat(status().get("working")).isEqualTo(150L);
        assertThat((List<?>) status().get("calls"))
                .hasSize(100)
                .extracting("millis")
                .startsWith(150L)
                .endsWith(51L);
    }

    @Test
    void workersAreBilledWhileTheyHaveSeatsUntilARunBeginsAnew() {
        submit(1);
        Worker ada = new Worker();
        ada.take();
        host.advance(1000);
        new Worker().ask();
        host.advance(500);
        ada.die();
        host.advance(200);
        open(0, false);
        assertThat(List.of(status().get("worker_millis"), status().get("deaths")))
                .isEqualTo(List.of(2200L, 1L));
        host.call("open", 1001, 1000, 0, false);
        host.advance(30);
        assertThat(List.of(status().get("worker_millis"), status().get("deaths")))
                .isEqualTo(List.of(30L, 0L));
    }

    @Test
    void anOutageCountsInACallsAgeAndInTheBillOfEachWorkerThatOutlivesIt() {
        submit(1);
        Worker ada = new Worker();
        ada.take();
        new Worker().ask();
        host.advance(1000);
        host.outageMillis = 3_600_000;
        host.advance(5000);
        host.call("renew", ada.lease);
        host.advance(5000);
        assertThat(status().get("workers")).isEqualTo(1L);
        assertThat((List<?>) status().get("calls")).extracting("millis").containsExactly(3_611_000L);
        assertThat(status().get("worker_millis")).isEqualTo(3_611_000L + LeaseCalls.TERM_MILLIS);

        host.outageMillis += 60_000;
        ada.die();
        assertThat(status().get("worker_millis")).isEqualTo(3_671_000L + LeaseCalls.TERM_MILLIS);
    }

    private Map<?, ?> status() {
        host.reload();
        return (Map<?, ?>) host.call("status");
    }

    @Test
    void workersWaitForADriverThatIsFarBehind() {
        submit(20);
        Worker ada = new Worker();
        Reply asking = ada.ask();
        for (; !asking.isWaiting(); asking = ada.ask()) {
            ada.finish(0, 1, 0, numbersIn(asking.value()).get(0));
        }
        assertThat(collect()).hasSize(8);
        collect();
        assertThat(numbersIn(asking.value())).containsExactly(9L);
    }

    @Test
    void aSuccessorKeepsOnlyTheOutcomesAndShutsTheEarlierDriverOut() {
        teach(1, 0);
        submit(1);
        Worker ada = new Worker();
        ada.take();
        List<Reply> waits = List.of(new Worker().ask(), host.send("collect", driver, collected));
        open(0, false);
        assertThat(waits).allMatch(wait -> wait.status() == Status.ABORTED);
        submit(2);
        host.assertRefused(Status.ABORTED, "another driver", "finish", 1, ada.lease, 0, 1, 0, 2, new byte[1]);
        host.assertRefused(Status.ABORTED, "another driver", "open", 1, 0, 0, false);
        assertThat(collect()).isEmpty();
        assertThat((List<?>) host.call("reports", 0)).hasSize(1);
        host.call("open", 3, 3, 0, false);
        assertThat((List<?>) host.call("reports", 0)).isEmpty();
    }
}
