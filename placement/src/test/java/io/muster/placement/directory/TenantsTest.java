package io.muster.placement.directory;

import static io.muster.placement.directory.SystemTypes.NAMESPACES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.placement.FakeCluster;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TenantsTest {
    private final FakeCluster cluster = new FakeCluster(3, 0, 1);

    @BeforeEach
    void addTenants() {
        cluster.tenantQuotas = Map.of("loud-", 1L << 20, "quiet-", 1L << 20);
        cluster.run(2000);
    }

    @Test
    void theTenantWithTheMostRecordsMakesWay() {
        report("quiet-night", 100);
        report("nobodys", 100);
        IntStream.range(0, 100).forEach(n -> report("loud-" + n, RunRecords.MOST_REPORT_BYTES));

        assertThat((List<?>) cluster.call(NAMESPACES, "runs"))
                .<Object>map(row -> ((List<?>) row).getFirst())
                .contains("quiet-night", "nobodys", "loud-99")
                .doesNotContain("loud-0");
    }

    @Test
    void theDirectoryCountsATenantsNamespaces() {
        IntStream.range(0, SystemTypes.MOST_OF_TENANT).forEach(n -> cluster.call(NAMESPACES, "create", "loud-" + n));

        assertThat(cluster.call(NAMESPACES, "create", "loud-more")).asString().startsWith("TOO_LARGE");
        assertThat(cluster.call(NAMESPACES, "create", "quiet-one")).isInstanceOf(Long.class);
    }

    @Test
    void aTenantsStepsStopAtItsOwnLimitWhichIsSavedAndRisesWithItsQuota() {
        List<Status> answers = IntStream.range(0, 1000)
                .mapToObj(n -> step("s" + n, "drop", "loud-none"))
                .toList();
        assertThat(answers).startsWith(Status.OK).endsWith(Status.NO_ROOM);

        cluster.directory().state = cluster.copyOfDirectory();
        assertThat(step("later", "drop", "loud-none")).isEqualTo(Status.NO_ROOM);
        assertThat(step("s0", "drop", "loud-none")).isEqualTo(Status.OK);
        assertThat(step("other", "drop", "quiet-none")).isEqualTo(Status.OK);

        cluster.tenantQuotas = Map.of("loud-", 2L << 20);
        cluster.run(2000);
        assertThat(step("later", "drop", "loud-none")).isEqualTo(Status.OK);
    }

    @Test
    void fromVersion8AFullNodeTakesNoStepButADrop() {
        Room full = new Room(0, -1 << 20, 0, false);
        cluster.directory().state.allow(full);
        assertThat(step("look", "find", "night")).isEqualTo(Status.NO_ROOM);
        assertThat(step("make", "create", "night")).isEqualTo(Status.NO_ROOM);
        assertThat(step("free", "drop", "night")).isEqualTo(Status.OK);

        cluster.directory().state.allow(full.under(LogRules.VERSION_7));
        assertThat(step("make", "create", "night")).isEqualTo(Status.OK);
    }

    private void report(String name, int bytes) {
        cluster.call(
                NAMESPACES, "note-run", name, cluster.call(NAMESPACES, "create", name), 1, "failed", new byte[bytes]);
    }

    private Status step(String key, String method, String name) {
        ByteWriter out = new ByteWriter();
        CallHeader.step(out, 0, 0, CallHeader.NO_WAIT_LIMIT, "ada".getBytes(UTF_8), key.getBytes(UTF_8));
        Values.write(Operation.begin(out, NAMESPACES, SystemTypes.NAMESPACES_OBJECT, method), name);
        List<Status> answers = new ArrayList<>();
        cluster.directory()
                .state
                .apply(new Envelope(new CallView().wrap(out.array(), 0, out.size()), 0, 1), false, new Replies() {
                    @Override
                    public void send(int origin, long tag, byte[] result) {
                        answers.add(Status.of(result[0]));
                    }

                    @Override
                    public void send(int origin, long tag, long value) {
                        answers.add(Status.OK);
                    }
                });
        return answers.getFirst();
    }
}
