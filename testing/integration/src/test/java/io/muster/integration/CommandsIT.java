package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.protocol.Limits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that use a cluster without changing its shape. */
@Timeout(180)
class CommandsIT {
    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Shell shell;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.create(scratch.resolve("cluster"), 3);
        shell = new Shell(scratch).with("MUSTER_CLUSTER", cluster.node(1).address());
    }

    @AfterAll
    static void deleteCluster() throws Exception {
        Leftovers.clear(scratch);
    }

    @Test
    void callsPrintTheBareResult() throws Exception {
        assertThat(shell.run("call counter trees add -3").succeeds()).isEqualTo("-3");
        shell.run("call map stats merge 7 -1,2,3").succeeds();
        shell.run("call map stats merge-all {\"7\":[2,2,2]}").succeeds();
        assertThat(shell.run("call map stats get 7").succeeds()).isEqualTo("1,4,5");
        assertThat(shell.run("call map stats all --json").succeeds()).isEqualTo("{\"result\":{\"7\":[1,4,5]}}");
    }

    @Test
    void aMissedDeadlineExitsWith3AndItsArrivalStillCounts() throws Exception {
        shell.run("call barrier step await --parties 2 --timeout 3s").fails(3, "unknown");
        assertThat(shell.run("call barrier step await --parties 2").succeeds()).isEqualTo("0");
        shell.run("call barrier step await --parties 2 --wait-limit 100ms").fails(1, "limit");
        assertThat(shell.run("call barrier step arrive --parties 2").succeeds()).isEqualTo("1");
        shell.run("call barrier step await --parties 3").fails(1, "2 parties");
    }

    @Test
    void partiesGatherAndBroadcast() throws Exception {
        try (Shell.Started first = shell.start("call allreduce ring allgather --parties 2 0 0 base64:AQI=")) {
            assertThat(shell.run("call allreduce ring allgather --parties 2 1 0 1,2")
                            .succeeds())
                    .isEqualTo("[{\"$bytes\":\"AQI=\"},[1,2]]")
                    .isEqualTo(first.finish().succeeds());
        }
        try (Shell.Started receiver = shell.start("call allreduce ring broadcast --parties 2 0 1 1")) {
            shell.run("call allreduce ring broadcast --parties 2 1 1 1 0.5,2").succeeds();
            assertThat(receiver.finish().succeeds()).isEqualTo("0.5,2.0");
        }
    }

    @Test
    void aProgramsTasksCountOnlyWhenItSucceeds() throws Exception {
        shell.run("tasks squares --count 10 -- sh -c", "echo counter squares-sum add 1000; exit 7")
                .fails(1, "exited with 7 in task 0");
        Manual.checkSessions(
                "tasks.md", Map.of("./muster", Manual.muster(cluster.node(0).address())));
    }

    @Test
    void aTaskThatPrintsAnotherEncodingFails() throws Exception {
        shell.run("tasks latin --count 1 -- sh -c", "printf 'map latin-words merge o\\371 1\\n'")
                .fails(1, "task 0 printed text that is not UTF-8");
        assertThat(shell.run("call map latin-words size").succeeds()).isEqualTo("0");
    }

    @Test
    void aSignalEndsATasksProgramAndGivesTheTaskBack() throws Exception {
        String command = "tasks stopped --count 1 --lease 600s --no-duplicates -- sh -c";
        String halfDone = "trap 'exit 0' TERM; echo counter stopped-sum add 100; sleep 600 & echo $! >&2; wait";
        try (Shell.Started worker = shell.start(command, halfDone)) {
            while (!Files.readString(worker.err()).endsWith("\n")) {
                Thread.sleep(20);
            }
            long child = Long.parseLong(Files.readString(worker.err()).strip());
            worker.process().destroy();
            assertThat(worker.finish().status()).isNotZero();
            // An orphan that has ended but has not been reaped has no command.
            assertThat(ProcessHandle.of(child).flatMap(left -> left.info().command()))
                    .isEmpty();
        }
        shell.run(command, "echo counter stopped-sum add 1").succeeds();
        assertThat(shell.run("call counter stopped-sum get").succeeds()).isEqualTo("1");
    }

    @Test
    void aTaskHasAllThatItsProgramsChildrenPrint() throws Exception {
        String add = "echo counter late add 1";
        shell.run("tasks late-tasks --count 8 -- sh -c", add + "; (sleep 0.1; " + add + ") &")
                .succeeds();
        assertThat(shell.run("call counter late get").succeeds()).isEqualTo("16");
    }

    @Test
    void aNamedCallRunsOnceAndItsNumberCannotBeReused() throws Exception {
        assertThat(shell.run("call counter once add 1 --client ada --seq 1").succeeds())
                .isEqualTo("1");
        assertThat(shell.run("call counter once add 1 --client ada --seq 1").succeeds())
                .isEqualTo("1");
        shell.run("call counter once add 2 --client ada --seq 1").fails(1, "different call");
        assertThat(shell.run("call counter once get").succeeds()).isEqualTo("1");
    }

    @Test
    void aTokenDoesNotReachALaterNamespaceOfTheSameName() throws Exception {
        String token = shell.run("namespace create night").succeeds();
        assertThat(shell.run("call counter n add 5 --namespace night").succeeds())
                .isEqualTo("5");
        assertThat(shell.run("namespace list").succeeds()).contains(token);
        shell.run("namespace drop night").succeeds();
        shell.run("namespace create night").succeeds();
        shell.run("call counter n add 1 --namespace", token).fails(1, "namespace");
        shell.run("call counter n add 1 --namespace night").fails(1, "an earlier namespace");
        shell.run("call counter n get --namespace night --client ada --seq 1").fails(1, "an earlier namespace");
        assertThat(shell.run("call counter n get --namespace night").succeeds()).isEqualTo("0");
    }

    @Test
    void badCallsSayWhyAndChangeNothing() throws Exception {
        Path huge = Files.write(scratch.resolve("huge"), new byte[Limits.MAX_PAYLOAD_BYTES + 1]);
        try (Muster muster = cluster.client().connect()) {
            muster.call("counter", "top", "set", Long.MAX_VALUE);
            muster.call("map", "pairs", "merge", "k", new long[] {1, 2});

            shell.run("call map top size").fails(1, "is a counter");
            shell.run("call counter top frob").fails(1, "no method");
            shell.run("call counter top add 1").fails(1, "overflow");
            shell.run("call map pairs merge k 1,2,3").fails(1, "3 longs", "2 longs");
            shell.run("call map pairs put k --file", huge).fails(1, "over the limit");

            assertThat(muster.call("counter", "top", "get")).isEqualTo(Long.MAX_VALUE);
            assertThat(muster.call("map", "pairs", "get", "k")).isEqualTo(new long[] {1, 2});
        }
    }

    @Test
    void wrongUsageExitsWith2AndSilenceWith3() throws Exception {
        shell.run("call counter c add 1 --client ada").fails(2, "--seq");
        shell.run("call semaphore s renew 1 3000 --client ada --seq 9").fails(2, "cannot hold a lease");
        shell.run("call semaphore s acquire 1 --client ada --seq 9").fails(2, "leave out --client");
        shell.run("call queue q receive --client ada --seq 9").fails(2, "use take or poll");
        shell.run("call counter c add 1 --nonsense").fails(2, "--nonsense");
        shell.run("status --cluster nowhere").fails(2, "HOST:PORT");
        shell.run("stats").fails(2, "Did you mean", "status");
        shell.run("local start --cpus 99999 --dir", scratch.resolve("unmade")).fails(2, "this machine's CPUs");
        assertThat(scratch.resolve("unmade")).doesNotExist();
        shell.run("backup", scratch.resolve("unmade/file")).fails(1, "unmade does not exist");
        String closed = "127.0.0.1:" + SparePorts.reserve();
        shell.run("call counter c get --timeout 300ms --cluster", closed).fails(3, closed);
        shell.run("status --cluster", closed).fails(3, closed, "refused");
    }

    @Test
    void statusAndWhereDescribeTheCluster() throws Exception {
        JsonNode status = shell.run("status --json --wait 60s").json();
        assertThat(status.get("healthy").asBoolean()).isTrue();
        assertThat(status.get("nodes").findValuesAsText("address")).isEqualTo(cluster.addresses());
        assertThat(status.get("nodes")).allSatisfy(node -> {
            assertThat(node.get("replicas").asInt())
                    .isEqualTo(status.get("groups").asInt());
            assertThat(node.get("primaries").asInt()).isPositive();
            assertThat(node.get("resp").asText())
                    .startsWith("127.0.0.1:")
                    .isNotEqualTo(node.get("http").asText());
        });

        JsonNode where = shell.run("where {tag}a --json").json();
        assertThat(where.get("replicas")).hasSize(3).contains(where.get("primary"));
        assertThat(where.get("group").asInt())
                .isEqualTo(cluster.view().locate("b{tag}").group());
        shell.run("drain 0").fails(1, "not safe");
    }

    @Test
    void aNodeRefusesATakenPortATakenFolderAndAnotherClustersFolder() throws Exception {
        String taken = cluster.node(0).address();
        String free = "127.0.0.1:" + SparePorts.reserve();
        Path other = scratch.resolve("other");
        shell.run("init --cluster-id other --members", free, "--address", free, "--data", other)
                .succeeds();

        shell.run("node --listen", taken, "--data", other).fails(1, taken, "in use");
        shell.run("node --listen", free, "--data", cluster.node(0).data()).fails(1, "in use by another process");
        shell.run("node --listen", free, "--data", other, "--cluster-id", cluster.clusterId())
                .fails(2, "another cluster");
        shell.run("node --listen", free, "--data", other, "--node-credentials", scratch)
                .fails(2, "credentials");
        shell.run("node --insecure --listen 192.0.2.1:7400 --data", other).fails(2, "cannot listen");
        shell.run("node --listen", free, "--data", other.resolve("lock")).fails(2, "as a data folder");
        shell.run("init --cluster-id again --members", free, "--address", free, "--data", other)
                .fails(1, "already belongs");
        shell.run("node --cluster-id other --listen", free, "--join", taken, "--data", scratch.resolve("blank"))
                .fails(2, "belongs to cluster " + cluster.clusterId());
        shell.run("local start --port", taken.substring(taken.indexOf(':') + 1), "--dir", scratch.resolve("second"))
                .fails(1, "in use");
        assertThat(cluster.view().map().members()).hasSize(3);
    }

    @Test
    void aBlankNodeNeverFoundsAClusterAndFlagsBeatTheEnvironmentWhichBeatsTheFile() throws Exception {
        String settings = "listen=127.0.0.1:" + SparePorts.reserve() + "\ndata=" + scratch.resolve("from-file");
        Path file = Files.writeString(scratch.resolve("node.properties"), settings, UTF_8);
        Shell withVariable =
                shell.with("MUSTER_DATA", scratch.resolve("from-variable").toString());

        shell.run("node --config", file).fails(2, "from-file belongs to no cluster");
        withVariable.run("node --config", file).fails(2, "from-variable belongs to no cluster");
        withVariable
                .run("node --config", file, "--data", scratch.resolve("from-flag"))
                .fails(2, "from-flag belongs");
        shell.run("node --config", Files.writeString(file, "lisen=x")).fails(2, "unknown setting 'lisen'");
    }
}
