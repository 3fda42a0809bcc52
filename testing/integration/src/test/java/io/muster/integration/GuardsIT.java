package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.common.Polling;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.client.Credentials;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.objects.core.DeclaredType;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.Status;
import io.muster.state.core.Slots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the limited tokens of a secured cluster can store and see. Their tokens have no form by which a mask could know them. */
@Timeout(180)
class GuardsIT {
    private static final int QUOTA_BYTES = 1 << 20;
    private static final int CALLS_OF_EACH_KIND = 40;
    private static final List<String> TENANTS = List.of("stepping-", "signing-", "over-", "many-", "looking-", "busy-");
    private static final AtomicLong NUMBERS = new AtomicLong();

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Path credentials;
    private static Muster operator;

    private enum Header {
        UNRECORDED,
        UNNAMED,
        STEP,
        CHOSEN_NUMBER
    }

    private record Method(String type, String name, String method) {}

    @BeforeAll
    static void startAndAddTokens() throws Exception {
        Path folder = scratch.resolve("cluster");
        new Shell(scratch)
                .run("local start --secure --port " + SparePorts.reserve() + " --dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        credentials = cluster.credentials().root();
        StringBuilder lines = new StringBuilder(tokenOf("monitor") + " monitor\n");
        TENANTS.forEach(prefix -> lines.append(tokenOf(prefix) + " tenant " + prefix + " 1MiB\n"));
        Files.writeString(cluster.credentials().limitedTokens(), lines, CREATE, APPEND);
        for (NodeProcess node : cluster.nodes()) {
            eventually(() -> logOf(node).contains("Reloaded the node's tokens"));
        }
        operator = as(Credentials.read(credentials.resolve("operator"))).connect();
        // The directory hears of all tenants at once, and this shows that it has.
        try (Muster tenant = as(of("over-")).connect();
                Muster inFirst = as(of("over-"))
                        .namespace(tenant.namespaces().create("over-first"))
                        .connect()) {
            inFirst.call("value", "ballast", "set", (Object) new byte[2 * QUOTA_BYTES]);
            eventually(() ->
                    statusOf(tenant.callAsync("$namespaces", "all", "create", "over-" + NUMBERS.incrementAndGet()))
                            == Status.FULL);
        }
    }

    @AfterAll
    static void stop() throws IOException {
        if (operator != null) {
            operator.close();
        }
        Leftovers.clear(scratch);
    }

    @ParameterizedTest
    @ValueSource(strings = {"monitor", "stepping-", "a worker's run", "a tenant's run"})
    void noMethodOfTheSystemUnderAnyHeaderStoresMoreThanItsPayerMay(String holder) {
        Namespace own = operator.namespaces()
                .create(holder.endsWith("-") ? holder + "own" : holder.contains("tenant") ? "signing-own" : holder);
        Credentials limited = !holder.endsWith("run")
                ? of(holder)
                : (holder.contains("tenant") ? of("signing-") : Credentials.read(credentials.resolve("worker")))
                        .forRun(own);
        long before = lastingBytesInDirectory(holder);

        try (Muster unnamed = as(limited).connect();
                Muster named = as(limited).clientName(holder).connect()) {
            for (Method method : publicMethods()) {
                for (Header header : Header.values()) {
                    Stream.generate(() -> call(method, header, unnamed, named, own))
                            .limit(CALLS_OF_EACH_KIND)
                            .toList()
                            .forEach(GuardsIT::statusOf);
                }
            }
        }

        // What the heap holds of a record is only estimated, so a tenant gets twice its eighth.
        assertThat(lastingBytesInDirectory(holder) - before)
                .isLessThanOrEqualTo(holder.endsWith("-") || holder.contains("tenant") ? QUOTA_BYTES / 4 : 0);
    }

    @Test
    void aTenantMaySendFarMoreThanItStores() {
        try (Muster tenant = as(of("busy-")).connect();
                Muster worker = as(of("busy-"))
                        .namespace(tenant.namespaces().create("busy-one"))
                        .connect()) {
            byte[] model = new byte[QUOTA_BYTES / 2];
            var writes = Stream.generate(() -> worker.value("model").setAsync(model))
                    .limit(160)
                    .toArray(CompletableFuture[]::new);

            // That is 80 quotas.
            assertThat(CompletableFuture.allOf(writes)).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    private static List<Method> publicMethods() {
        List<Method> methods =
                new ArrayList<>(List.of(new Method("$range", "0", "usage"), new Method("$node", "self", "room")));
        SystemTypes.all()
                .forEach(type -> ((DeclaredType) type)
                        .methods().keySet().stream()
                                .sorted(Comparator.comparing("drop"::equals)) // The others need the namespace.
                                .forEach(method -> methods.add(
                                        new Method(type.name(), SystemTypes.objectOf(type.name()), method))));
        return methods;
    }

    private static CompletableFuture<?> call(
            Method called, Header header, Muster unnamed, Muster named, Namespace own) {
        Object[] arguments = switch (called.method) {
            case "list", "limits", "runs", "usage", "room", "map" -> new Object[0];
            case "extend", "set-quota" -> new Object[] {own.name(), own.generation(), 1L << 40};
            case "explain", "run-report" -> new Object[] {own.name(), own.generation()};
            case "note-run" -> new Object[] {own.name(), own.generation(), 1, "running", new byte[1]};
            default -> new Object[] {own.name()};
        };
        long number = NUMBERS.incrementAndGet();
        Muster through = switch (header) {
            case UNRECORDED, UNNAMED -> unnamed;
            case STEP -> named.step(String.valueOf(number).repeat(150));
            case CHOSEN_NUMBER -> named.withSequence(number);
        };
        return header == Header.UNRECORDED
                ? through.readAsync(called.type, called.name, called.method, arguments)
                : through.callAsync(called.type, called.name, called.method, arguments);
    }

    /** Unnamed clients' records go by themselves. */
    private static long lastingBytesInDirectory(String client) {
        long bytes = 0;
        for (Object from = 0L; from != null; ) {
            Map<?, ?> page = (Map<?, ?>) operator.read("$range", String.valueOf(Slots.DIRECTORY), "clients", 0, from);
            bytes += ((Map<?, ?>) page.get("clients")).get(client) instanceof Long held ? held : 0;
            from = page.get("next");
        }
        return bytes;
    }

    @Test
    void aTenantsStepCreatesItsNamespaceOnce() {
        List<Namespace> created = new ArrayList<>();
        for (int run = 0; run < 2; run++) {
            try (Muster named = as(of("looking-")).clientName("ada").connect()) {
                created.add(named.step("setup").namespaces().create("looking-once"));
            }
        }

        assertThat(created).containsOnly(created.getFirst());
    }

    @Test
    void aTenantOverItsQuotaAddsNoNamespaceUntilItDropsOne() {
        try (Muster tenant = as(of("over-")).connect();
                Muster named = as(of("over-")).clientName("bob").connect()) {
            assertThat(statusOf(tenant.callAsync("$namespaces", "all", "create", "over-next")))
                    .isEqualTo(Status.FULL);
            assertThatThrownBy(() -> named.step("next").namespaces().create("over-next"))
                    .hasMessageContaining("over its quota");
            assertThat(statusOf(tenant.callAsync("$namespaces", "all", "create", "over-first")))
                    .isEqualTo(Status.FAILED);

            tenant.namespaces().drop("over-first");

            assertThat(named.step("next").namespaces().create("over-next").name())
                    .isEqualTo("over-next");
        }
    }

    @Test
    void aBurstThroughEveryNodeStopsAtATenantsThousandNamespaces() {
        List<Muster> clients = cluster.addresses().stream()
                .map(address -> as(of("many-")).addresses(address).pinned().connect())
                .toList();
        List<CompletableFuture<Object>> burst = IntStream.range(0, 1500)
                .mapToObj(n -> clients.get(n % clients.size()).callAsync("$namespaces", "all", "create", "many-" + n))
                .toList();

        assertThat(burst.stream().map(GuardsIT::statusOf).toList())
                .containsOnly(Status.OK, Status.TOO_LARGE)
                .filteredOn(Status.OK::equals)
                .hasSizeLessThanOrEqualTo(SystemTypes.MOST_OF_TENANT);
        clients.forEach(Muster::close);
    }

    @Test
    void aTenantSeesOnlyItsOwnUsage() {
        Namespace own = operator.namespaces().create("looking-usage");
        for (Namespace each : List.of(own, operator.namespaces().create("others-usage"))) {
            try (Muster inside = as(Credentials.read(credentials.resolve("worker")))
                    .namespace(each)
                    .connect()) {
                inside.counter("one").addAndGet(1);
            }
        }
        List<Long> seen = new ArrayList<>();

        try (Muster tenant = as(of("looking-")).connect()) {
            for (long slot = 0; slot <= Slots.DIRECTORY; ) {
                Map<?, ?> usage = (Map<?, ?>) tenant.read("$range", String.valueOf(slot), "usage");
                LongStream.of((long[]) usage.get("namespaces")).forEach(seen::add);
                slot = (Long) usage.get("end");
            }
        }

        assertThat(seen).containsOnly(own.generation());
    }

    @Test
    void aRecordHoldsNoTokenAndAMonitorReadsNoWordsOfItsErrors() {
        Namespace run = operator.namespaces().create("reported");
        String report = """
                {"errors": [{"function": "fit", "error": "KeyError: hunter2", "traceback": "hunter2 %s", "printed": "hunter2"}]}
                """.formatted(tokenOf("looking-"));
        operator.call(
                "$namespaces", "all", "note-run", run.name(), run.generation(), 1, "failed", report.getBytes(UTF_8));

        assertThat((byte[]) operator.read("$namespaces", "all", "run-report", run.name(), run.generation()))
                .asString()
                .contains("hunter2 ****")
                .doesNotContain(tokenOf("looking-"));
        try (Muster monitor = as(of("monitor")).connect()) {
            assertThat(List.of(
                            monitor.read("$namespaces", "all", "run-report", run.name(), run.generation()),
                            monitor.call("$namespaces", "all", "run-report", run.name(), run.generation())))
                    .allSatisfy(shown -> assertThat((byte[]) shown)
                            .asString()
                            .contains("fit", "KeyError")
                            .doesNotContain("hunter2"));
        }
    }

    @Test
    void everyReplicaOfTheDirectoryLogsADropAndNoneAToken() throws IOException {
        Namespace night = operator.namespaces().create("night");
        Credentials worker = Credentials.read(credentials.resolve("worker"));
        List<String> tokens = List.of(
                tokenOf("monitor"),
                worker.runToken(night),
                Files.readString(credentials.resolve("worker/token")).strip());
        for (String token : tokens) {
            for (Method method : publicMethods()) {
                if (!method.method.equals("create")) {
                    statusOf(operator.callAsync(method.type, method.name, method.method, token));
                    statusOf(operator.callAsync(
                            method.type, method.name, method.method, ".".repeat(180) + token, 0, 1 << 20));
                }
            }
        }

        operator.namespaces().drop(night);

        for (NodeProcess node : cluster.nodes()) {
            eventually(() ->
                    logOf(node).matches("(?s).*\"night\" is to be dropped, asked by an operator [^\n]* at 2\\d{3}-.*"));
            assertThat(logOf(node)).doesNotContain(tokenOf("monitor").substring(0, 16));
            tokens.forEach(token -> assertThat(logOf(node)).doesNotContain(token.substring(token.length() - 20)));
        }
    }

    private static String tokenOf(String holder) {
        return "Zm9y+" + holder + "/ZXN0ZXJzIG9ubHk=";
    }

    private static Credentials of(String holder) {
        return Credentials.of(credentials.resolve("worker/ca.pem"), tokenOf(holder));
    }

    private static Muster.Builder as(Credentials given) {
        return Muster.builder().addresses(cluster.addresses()).credentials(given);
    }

    private static Status statusOf(CompletableFuture<?> call) {
        return call.handle((_, failure) -> failure == null ? Status.OK : ((MusterException) failure).status())
                .join();
    }

    private static String logOf(NodeProcess node) {
        return Uncheck.get(() -> Files.readString(node.log()));
    }

    private static void eventually(BooleanSupplier holds) {
        assertThat(Polling.await(Duration.ofMinutes(1), Duration.ofMillis(100), holds))
                .isTrue();
    }
}
