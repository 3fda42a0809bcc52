package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.client.Credentials;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.placement.map.Member;
import io.muster.protocol.net.Tls;
import io.muster.server.net.Address;
import io.muster.server.security.CredentialsFolder;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SecurityIT {
    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static CredentialsFolder credentials;
    private static Shell stranger;
    private static Shell worker;
    private static Shell operator;

    @BeforeAll
    static void startSecuredCluster() throws Exception {
        Path folder = scratch.resolve("cluster");
        new Shell(scratch)
                .run("local start --secure --port " + SparePorts.reserve() + " --dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        credentials = cluster.credentials();
        stranger = new Shell(scratch).with("MUSTER_CLUSTER", String.join(",", cluster.addresses()));
        worker = stranger.with("MUSTER_CREDENTIALS", credentials.worker().toString());
        operator = stranger.with("MUSTER_CREDENTIALS", credentials.operator().toString());
    }

    @AfterAll
    static void stop() throws IOException {
        Leftovers.clear(scratch);
    }

    @Test
    void onlyAnOperatorDeploysBacksUpAndRestores() throws Exception {
        Path jar = UserJars.ledger(scratch, "ledger", "return total += amount;");
        Path backup = scratch.resolve("backup");
        worker.run("deploy", jar).fails(1, "only an operator");
        worker.run("call $range 0 deploy 1 base64:AA== {}").fails(1, "only an operator");
        operator.run("deploy", jar).succeeds();
        assertThat(worker.run("call ledger book add 2").succeeds()).isEqualTo("2");
        worker.run("backup", backup).fails(1, "only an operator");
        worker.run("call $node node backup-fetch 0 1 0").fails(1, "only an operator");
        operator.run("backup", backup).succeeds();
        stranger.run("backup", backup, "--credentials", credentials.node()).succeeds();
        worker.run("restore", backup).fails(1, "only an operator");
    }

    @Test
    void withAnyTokenOnlyADeployedWaitLacksTheDefaultTimeout() throws Exception {
        operator.run("deploy", UserJars.ledger(scratch, "timed", "return total += amount;"))
                .succeeds();
        worker.run("namespace create timed").succeeds();
        Shell run = worker.with(
                "MUSTER_TOKEN", worker.run("namespace run-token timed").succeeds());
        try (Shell.Started waiter = run.start("call timed tally awaitTotal 100")) {
            run.run("call timed tally add 1").succeeds();
            signalDeployedCode("-STOP");
            try (Shell.Started second = run.start("call timed tally add 1")) {
                worker.run("call timed tally add 1").fails(3, "deadline");
                second.finish().fails(3, "deadline");
            } finally {
                signalDeployedCode("-CONT");
            }
            run.run("call timed tally add 100").succeeds();
            waiter.finish().succeeds();
        }
    }

    private static void signalDeployedCode(String signal) throws Exception {
        for (NodeProcess node : cluster.nodes()) {
            for (ProcessHandle code :
                    node.process().stream().flatMap(ProcessHandle::children).toList()) {
                new ProcessBuilder("kill", signal, Long.toString(code.pid()))
                        .start()
                        .waitFor();
            }
        }
    }

    @Test
    void aWorkerCallsLooksAndTrains() throws Exception {
        assertThat(worker.run("call counter trees add 2").succeeds()).isEqualTo("2");
        assertThat(stranger.run("call counter trees get --credentials", credentials.worker())
                        .succeeds())
                .isEqualTo("2");
        assertThat(worker.run("status --json").json().get("nodes").size()).isGreaterThanOrEqualTo(3);
        assertThat(worker.run("where trees --json").json().get("replicas")).isNotEmpty();
        assertThat(worker.run("forest --workers 4 --trees 2 --json")
                        .json()
                        .get("identical")
                        .asBoolean())
                .isTrue();
        assertThat(worker.run("bench mix --workers 20 --rate 500 --objects 100 --seconds 1 --warmup 0 --json")
                        .json()
                        .get("violations")
                        .asInt(-1))
                .isZero();
    }

    @Test
    void aNodeJoinsAtAnyAddressAndOnlyAnOperatorDrainsIt() throws Exception {
        String address = "127.0.0.2:" + SparePorts.reserve();
        String join = "node --listen " + address + " --join " + cluster.node(0).address() + " --data";
        stranger.run(join, scratch.resolve("plain")).fails(2, "needs TLS");
        try (Shell.Started node =
                stranger.start(join, scratch.resolve("late"), "--node-credentials", credentials.node())) {
            while (!worker.run("status --json").json().get("nodes").toString().contains(address)) {
                assertThat(node.process().isAlive()).isTrue();
            }
            cluster.awaitHealthy();
            assertThat(worker.run("call counter late add 1 --cluster", address).succeeds())
                    .isEqualTo("1");
            worker.run("drain", address).fails(1, "only an operator");
            operator.run("drain", address).succeeds();
            assertThat(node.finish().status()).isZero();
        }
    }

    @Test
    void eachMistakeIsNamed() throws Exception {
        Path other = scratch.resolve("other");
        stranger.run("secure", other).succeeds();
        Shell trusting = stranger.with(
                "MUSTER_TLS_CA", credentials.worker().resolve("ca.pem").toString());
        for (String command : List.of("call counter trees get", "status --wait 1m")) {
            stranger.run(command).fails(1, "needs TLS");
            trusting.run(command).fails(1, "token is missing or wrong");
            trusting.with("MUSTER_TOKEN", "x".repeat(64)).run(command).fails(1, "token is missing or wrong");
            stranger.run(command, "--credentials", other.resolve("worker")).fails(1, "another authority");
            stranger.run(command, "--credentials", other).fails(2, "cannot read a worker's or an operator's");
        }
        try (LocalCluster plain = LocalCluster.create(scratch.resolve("unsecured"), 1)) {
            worker.run("status --cluster", plain.node(0).address()).fails(1, "does not speak TLS");
        }
        stranger.run("secure", other).fails(1, "already holds credentials");
        stranger.run("secure --hosts a/b", scratch.resolve("never")).fails(2, "'a/b' is neither");
        assertThat(scratch.resolve("never")).doesNotExist();
    }

    @Test
    void theRedisPortNeedsTlsAndAToken() throws Exception {
        Address port = sidePort(Member::resp);
        String token = tokenIn(credentials.worker());
        assertThat(talk(port, SocketFactory.getDefault(), "AUTH " + token + "\r\nINCR visits\r\n"))
                .isEqualTo("-ERR this port needs TLS and a token\r\n");
        assertThat(talk(port, tls(), "INCR visits\r\nAUTH wrong\r\nAUTH " + token + "\r\nINCR visits\r\nQUIT\r\n"))
                .containsSubsequence("-NOAUTH", "-WRONGPASS", "+OK", ":1\r\n");
    }

    @Test
    void noErrorQuotesAMisplacedToken() throws Exception {
        worker.run("namespace create misplaced").succeeds();
        String token = worker.run("namespace run-token misplaced").succeeds();
        String signature = token.substring(token.length() - 64, token.length() - 32);
        for (String command : List.of("call counter trees get --namespace", "namespace drop", "status --cluster")) {
            assertThat(worker.run(command, token).err()).contains("****").doesNotContain(signature);
        }
        String calls = "AUTH %s\r\nMUSTER.CALL NAMESPACE %s counter trees get\r\n%<s\r\nQUIT\r\n"
                .formatted(tokenIn(credentials.worker()), token);
        assertThat(talk(sidePort(Member::resp), tls(), calls)).contains("****").doesNotContain(signature);
    }

    @Test
    void noRedisCommandRunsOnAWrongToken() throws Exception {
        Address port = sidePort(Member::resp);
        String token = tokenIn(credentials.worker());
        String everyWay = """
                INCR shut
                MULTI
                INCR shut
                EXEC
                MUSTER.CALL counter shut add 1
                MUSTER.ORDER KEY
                INFO
                HELLO 3
                """;
        for (String wrong : List.of("AUTH ''", "AUTH " + token + "0", "AUTH " + token + " x", "HELLO 3 AUTH ada x")) {
            assertThat(talk(port, tls(), wrong + "\r\n" + everyWay + "QUIT\r\n"))
                    .matches("-WRONGPASS.*\r\n(-(NOAUTH|ERR EXEC).*\r\n){8}\\+OK\r\n")
                    .doesNotContain(token);
        }
        assertThat(talk(port, tls(), "*2\r\n$4\r\nAUTH\r\n$20000\r\n")).contains("16 KiB before AUTH");
        assertThat(talk(
                        port,
                        tls(),
                        "AUTH ada " + token + "\r\nEXISTS shut\r\nMUSTER.CALL $range 0 pause 1\r\nQUIT\r\n"))
                .matches("\\+OK\r\n:0\r\n-DENIED.*\r\n\\+OK\r\n");
    }

    @Test
    void theHttpPortNeedsTlsAndTheRightToken() throws Exception {
        String workers = tokenIn(credentials.worker());
        assertThat(get(SocketFactory.getDefault(), "/metrics", workers)).contains(" 400 ", "use https");
        assertThat(get(tls(), "/health", "")).contains(" 200 ");
        assertThat(get(tls(), "/metrics", "wrong")).contains(" 401 ");
        assertThat(get(tls(), "/metrics", workers)).contains(" 200 ", "muster_").doesNotContain(workers);
        assertThat(get(tls(), "/status.json", workers)).contains(" 403 ");
        assertThat(get(tls(), "/status.json", tokenIn(credentials.operator())))
                .contains(" 200 ", cluster.node(2).address());
    }

    @Test
    void aWorkerSeesWhoIsMissingAndIsToldPlainlyWhatItMayNot() throws Exception {
        worker.run("barriers").succeeds();
        Shell.Result status = worker.run("status");
        assertThat(status.succeeds()).contains("certificates are good until");
        assertThat(status.err()).isEmpty();
        Shell.Result refused = worker.run("objects");
        refused.fails(1, "the operator's credentials");
        assertThat(refused.err()).doesNotContain("$");
    }

    @Test
    void aRunTokenReachesOnlyItsNamespace() throws Exception {
        String pem = Files.readString(credentials.worker().resolve("ca.pem"));
        try (Muster driver = clientWith(pem, tokenIn(credentials.worker())).connect()) {
            Namespace mine = driver.namespaces().create("mine");
            Namespace other = driver.namespaces().create("other");
            String token = Credentials.read(credentials.worker()).runToken(mine);
            try (Muster run = clientWith(pem.replace("\n", "\\n"), token).connect();
                    Muster byName = clientWith(pem.replace('\n', ' '), token)
                            .namespace("mine")
                            .connect();
                    Muster astray = clientWith(pem, token).namespace(other).build()) {
                assertThat(run.counter("confined").addAndGet(1)).isEqualTo(1);
                assertThat(byName.counter("confined").addAndGet(1)).isEqualTo(2);
                assertThat(List.<ThrowingCallable>of(
                                () -> astray.counter("confined").addAndGet(1),
                                () -> astray.counter("confined").get(),
                                () -> run.namespaces().drop(other),
                                () -> run.namespaces().drop(mine),
                                () -> run.namespaces().create("more"),
                                () -> run.namespaces().find("other"),
                                () -> run.namespaces().list(),
                                () -> run.namespaces().setQuota(mine, Long.MAX_VALUE),
                                () -> run.read("$range", "0", "waiting"),
                                () -> run.read("$node", "self", "map")))
                        .allSatisfy(call -> assertThatThrownBy(call).hasMessageContaining("run token reaches only"));
            }

            // The driver's token comes first, so that the connection has callers with its rights to misuse.
            String commands = """
                    AUTH %s
                    MUSTER.ORDER KEY
                    GET confined
                    GET beside
                    AUTH %s
                    INCR confined
                    INCR beside
                    MUSTER.CALL counter confined add 1
                    MUSTER.CALL NAMESPACE mine counter confined add 1
                    MUSTER.CALL NAMESPACE other counter confined add 1
                    MUSTER.CALL NAMESPACE %s counter confined add 1
                    MUSTER.CALL $namespaces all drop other
                    QUIT
                    """.formatted(tokenIn(credentials.worker()), token, other.token());
            assertThat(talk(sidePort(Member::resp), tls(), commands).replace("\r\n", "|"))
                    .matches("(?s).*\\+OK\\|:3\\|:1\\|:4\\|:5\\|(-DENIED[^|]*\\|){3}\\+OK\\|");
            assertThat(driver.counter("confined").get()).isZero();
            assertThat(driver.counter("beside").get()).isZero();
            assertThat(get(tls(), "/metrics", token)).contains(" 403 ");

            Shell confined = stranger.with("MUSTER_TLS_CA", pem).with("MUSTER_TOKEN", token);
            assertThat(confined.run("call counter confined get").succeeds()).isEqualTo("5");
            String foreign = Credentials.read(credentials.worker())
                    .runToken(new Namespace("elsewhere", "mine", mine.generation()));
            assertThat(talk(sidePort(Member::resp), tls(), "AUTH " + foreign + "\r\nGET confined\r\nQUIT\r\n"))
                    .contains("another cluster");
        }
    }

    private static Muster.Builder clientWith(String pem, String token) {
        return Muster.builder().addresses(cluster.addresses()).credentials(Credentials.ofPem(pem, token));
    }

    @Test
    void aNodeWithoutCredentialsStaysOnLoopback() throws Exception {
        String open = "node --listen 0.0.0.0:7400 --advertise 127.0.0.1:7400 --data";
        stranger.run(open, scratch.resolve("never-made")).fails(2, "--node-credentials", "--insecure");
        assertThat(scratch.resolve("never-made")).doesNotExist();
    }

    @Test
    void secretsStayInFilesThatOnlyTheirOwnerReads() throws Exception {
        try (Stream<Path> files = Files.walk(credentials.root()).skip(1)) {
            for (Path file : files.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                        .endsWith("------");
            }
        }
        String[] tokens = {tokenIn(credentials.worker()), tokenIn(credentials.operator())};
        assertThat(operator.run("status --json").succeeds()).doesNotContain(tokens);
        for (NodeProcess node : cluster.nodes()) {
            assertThat(node.process().orElseThrow().info().commandLine().orElseThrow())
                    .doesNotContain(tokens);
            assertThat(Files.readString(node.log())).contains("TLS by").doesNotContain(tokens);
        }
    }

    private static Address sidePort(Function<Member, String> which) {
        Member member = cluster.view().map().memberAt(cluster.node(0).address());
        return Address.parse(which.apply(member));
    }

    private static SocketFactory tls() throws IOException {
        return Tls.trusting(Files.readString(credentials.worker().resolve("ca.pem")), "ca.pem")
                .context()
                .getSocketFactory();
    }

    private static String get(SocketFactory sockets, String path, String token) throws IOException {
        return talk(
                sidePort(Member::http),
                sockets,
                "GET " + path + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\n\r\n");
    }

    private static String talk(Address port, SocketFactory sockets, String request) throws IOException {
        try (Socket socket = sockets.createSocket(port.host(), port.port())) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static String tokenIn(Path folder) throws IOException {
        return Files.readString(folder.resolve("token")).strip();
    }
}
