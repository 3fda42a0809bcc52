package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.common.ThisProgram;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.client.Muster;
import io.muster.client.OwnObject;
import io.muster.integration.UserJars.Ledger;
import io.muster.state.core.Slots;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Users' own types on real nodes. */
@Timeout(180)
class UserTypesIT {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Shell shell;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.create(folder.resolve("cluster"), 3);
        shell = new Shell(folder).with("MUSTER_CLUSTER", String.join(",", cluster.addresses()));
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.delete();
    }

    @Test
    void theManualsExamplesRun() throws Exception {
        String manual = Files.readString(Path.of("../../docs/own-types.md"));
        List<String> java = Manual.blocks("own-types.md", "java");
        Path jar = UserJars.build(folder, "Tally", java.get(0) + java.get(1));
        for (var step : Pattern.compile("\\$ muster (.*)\n(.*)")
                .matcher(manual)
                .results()
                .toList()) {
            assertThat(shell.run(step.group(1).replace("tally.jar", jar.toString()))
                            .succeeds())
                    .contains(step.group(2));
        }
        Path worker = Files.writeString(
                folder.resolve("Worker.java"), UserJars.IMPORTS + """
                import io.muster.types.TypeKit;
                void main(String... nodes) { try (Muster muster = Muster.connect(nodes[0])) { %s } }
                """.formatted(java.get(2) + java.get(3)));
        String classPath = ThisProgram.JAR + File.pathSeparator + jar;
        assertThat(Manual.run(
                                ThisProgram.JAVA,
                                "-cp",
                                classPath,
                                worker.toString(),
                                cluster.node(0).address())
                        .lines())
                .containsExactly("2 red", "blue");

        Tools.require("python3", "-c", "import sys; assert sys.version_info >= (3, 9)");
        String python =
                "import sys; sys.path.insert(0, '../../python/src'); import muster; client = muster.Client(sys.argv[1])\n"
                        + Manual.blocks("own-types.md", "python").getFirst();
        assertThat(Manual.run("python3", "-B", "-c", python, cluster.node(0).address()))
                .isEqualTo("3 {'red': 3} red");
    }

    @Test
    void deploysThatRunAtOnceGetAVersionEach() throws Exception {
        List<Path> jars = new ArrayList<>();
        for (int weight = 1; weight <= 3; weight++) {
            jars.add(UserJars.ledger(folder, "rivals", "return total += " + weight + " * amount;"));
        }
        List<String> said = new ArrayList<>();
        for (Shell.Started deploy :
                jars.stream().map(jar -> shell.start("deploy", jar)).toList()) {
            said.add(deploy.finish().succeeds());
        }
        assertThat(said).doesNotHaveDuplicates();
        long lastWeight = 1L + said.indexOf("Deployed version 3 of rivals.");
        assertThat(shell.run("call rivals r add 1").succeeds()).isEqualTo(String.valueOf(lastWeight));
    }

    @Test
    void callsAndWaitsOutliveAFailoverARestartAndANewVersion() throws Exception {
        shell.run("deploy", UserJars.ledger(folder, "ledger", "return total += amount;"))
                .succeeds();
        int calls = 20_000;
        try (Muster muster = cluster.client().connect()) {
            OwnObject<Ledger> book = muster.object(Ledger.class, "book");
            CompletableFuture<Long> waiter = book.callAsync(ledger -> ledger.awaitTotal(calls + 1));
            NodeProcess primary = cluster.nodeAt(cluster.view().locate("book").primary());
            List<CompletableFuture<Long>> adds = new ArrayList<>();
            for (int i = 0; i < calls; i++) {
                adds.add(book.callAsync(ledger -> ledger.add(1)));
                if (i == calls / 2) {
                    adds.get(calls / 4).join();
                    primary.kill();
                }
            }
            assertThat(adds.stream().map(CompletableFuture::join).sorted().toList())
                    .isEqualTo(LongStream.rangeClosed(1, calls).boxed().toList());

            cluster.stop();
            cluster.startAll();
            assertThat(book.proxy().total()).isEqualTo(calls);
            assertThat(waiter).isNotDone();
            assertThat(shell.run("deploy", UserJars.ledger(folder, "ledger", "return total += 2 * amount;"))
                            .succeeds())
                    .contains("version 2");
            for (int run = 0; run < 2; run++) {
                assertThat(shell.run("call ledger book add 1 --client ada --seq 1")
                                .succeeds())
                        .isEqualTo("20002");
            }
            assertThat(waiter.join()).isEqualTo(calls + 2);
        }
    }

    @Test
    void aVersionThatWouldLoseAFieldIsRefusedUnlessThatIsMeant() throws Exception {
        String source = """
                @SharedType("till") public interface Till { long add(long amount); }
                class Drawer implements Till { long %1$s; public long add(long amount) { return %1$s += amount; } }
                """;
        Path renamed = UserJars.build(folder, "Till", source.formatted("sum"));
        shell.run("deploy", UserJars.build(folder, "Till", source.formatted("total")))
                .succeeds();
        shell.run("call till shop add 5").succeeds();

        shell.run("deploy", renamed).fails(1, "would lose its fields [total]");
        assertThat(shell.run("call till shop add 1").succeeds()).isEqualTo("6");
        shell.run("deploy --drop-fields", renamed).succeeds();
        assertThat(shell.run("call till shop add 1").succeeds()).isEqualTo("1");
    }

    @Test
    void aVersionThatWouldLoseARecordsComponentIsRefused() throws Exception {
        String source = """
                @SharedType("route") public interface Route { long stops(); }
                record Stop(long %s) {}
                class Line implements Route { java.util.List<Stop> all; public long stops() { return 0; } }
                """;
        shell.run("deploy", UserJars.build(folder, "Route", source.formatted("minute")))
                .succeeds();

        shell.run("deploy", UserJars.build(folder, "Route", source.formatted("second")))
                .fails(1, "would lose its fields [all.minute]");
    }

    @Test
    void aTypeThatIsNotDeterministicIsFencedOffAndHarmsNothing() throws Exception {
        shell.run("deploy", UserJars.ledger(folder, "dice", "return total = new Object().hashCode();"))
                .succeeds();
        try (Muster muster = cluster.client().connect()) {
            List<CompletableFuture<Object>> everywhere = IntStream.range(0, 100)
                    .mapToObj(i -> muster.awaitAsync("dice", "idle" + i, "awaitTotal", 1))
                    .toList();
            Object rolled = muster.call("dice", "{d}", "add", 1);
            everywhere.forEach(waiter -> assertThatThrownBy(waiter::join).hasMessageContaining("fenced off"));
            assertThat(shell.run("types").succeeds()).contains("dice\tversion 1\tfenced off: add");
            assertThat(muster.counter("{d}neighbour").getAndIncrement()).isZero();

            shell.run("deploy", UserJars.ledger(folder, "dice", "return total;"))
                    .succeeds();
            assertThat(muster.call("dice", "{d}", "add", 1)).isEqualTo(rolled);
        }
    }

    @Test
    void aCallThatEndsItsProcessFailsAndHarmsNothingElse() throws Exception {
        shell.run("deploy", UserJars.ledger(folder, "greedy", """
                if (amount < 0) return java.math.BigInteger.TEN.pow((int) -amount).bitLength();
                return total += new double[(int) amount][(int) amount].length;
                """)).succeeds();
        try (Muster muster = cluster.client().connect()) {
            assertThat(muster.call("greedy", "{g}", "add", 10)).isEqualTo(10L);
            CompletableFuture<Object> endless = muster.callAsync("greedy", "{g}", "add", -500_000_000);
            assertThat(muster.counter("{g}neighbour").getAndIncrement()).isZero();
            assertThatThrownBy(endless::join).hasMessageContaining("ran for more than");
            assertThatThrownBy(() -> muster.call("greedy", "{g}", "add", 100_000))
                    .hasMessageContaining("allocated more than");
            assertThat(muster.call("greedy", "{g}", "add", 10)).isEqualTo(20L);
            assertThat(muster.call("greedy", "{g}", "delete")).isEqualTo(true);
        }
        assertThat(cluster.nodes()).allMatch(NodeProcess::isRunning);
    }

    @Test
    void anInterruptedDeployShowsAndAJarThatDoesNotLoadFailsOnlyItsUserCalls() throws Exception {
        shell.run("deploy", Files.writeString(folder.resolve("text.jar"), "text"))
                .fails(1, "not a jar");
        shell.run("deploy", UserJars.ledger(folder, "clock", "return System.nanoTime();"))
                .fails(1, "System.nanoTime");
        try (Muster muster = cluster.client().connect()) {
            String slot = Integer.toString(Slots.ofName("x"));
            muster.call("$range", slot, "deploy", 1, new byte[9], Map.of("half", Map.of("add", "changes")));
            assertThat(shell.run("types").succeeds()).contains("half\tversion 1\tpartly deployed");
            shell.run("call half x add 1").fails(1, "cannot be used");
            shell.run("deploy", UserJars.ledger(folder, "half", "return 7;")).succeeds();
            assertThat(shell.run("call half x add 1").succeeds()).isEqualTo("7");
            shell.run("call half x add one").fails(1, "argument 1: expected Long");
            assertThatThrownBy(() -> muster.call("$range", slot, "$fence", "half", 2, "add"))
                    .hasMessageContaining("only nodes");
        }
    }
}
