package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.common.ClusterView;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.client.RunToken;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LeaseCalls;
import io.muster.server.net.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class RedisPortIT {
    /** Debian's own, which is the one that sees Debian's redis-py. */
    private static final String PYTHON = System.getProperty("redis.python", "/usr/bin/python3");

    private static final int KEYS = 100;

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Muster muster;
    private static String port;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.create(scratch.resolve("cluster"), 3);
        muster = cluster.client().connect();
        port = String.valueOf(
                Address.parse(cluster.view().map().member(0).resp()).port());
    }

    @AfterAll
    static void deleteCluster() throws Exception {
        muster.close();
        cluster.delete();
    }

    @Test
    void theManualsExamplesRun() throws Exception {
        Tools.require("redis-cli", "--version");
        Tools.require(PYTHON, "-c", "import redis");
        Manual.checkSessions(
                "redis.md",
                Map.of(
                        "-p 8400",
                        "-p " + port,
                        "./muster",
                        Manual.muster(cluster.node(1).address())));
        for (String example : Manual.blocks("redis.md", "python")) {
            Manual.run(PYTHON, "-c", example.replace("8400", port));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "agrees_with_redis",
                "everyday_use",
                "describes_itself_as_redis_7_does",
                "keeps_order_across_keys",
                "keeps_order_among_writes_of_many_keys",
                "keeps_order_among_reads_of_many_keys",
                "a_connection_that_has_gone_takes_nothing",
                "large_commands_behind_a_barrier_leave_room_for_its_other_parties",
                "orders_by_key_when_asked"
            })
    void redisPy(String check) throws Exception {
        Tools.require("redis-server", "--version");
        Tools.require(PYTHON, "-c", "import redis");
        assertThat(Manual.run(PYTHON, "src/test/python/redis_checks.py", check, port))
                .isEmpty();
    }

    @Test
    void nodeRedis() throws Exception {
        String modules = "NODE_PATH=/usr/share/nodejs";
        Tools.require("env", modules, "node", "-e", "require('redis')");
        assertThat(Manual.run("env", modules, "node", "src/test/js/node_redis.js", port))
                .isEmpty();
    }

    @Test
    void redisBenchmarkCountsExactly() throws Exception {
        Tools.require("redis-benchmark", "--version");
        String report = Manual.run(
                ("redis-benchmark -q -n 3200 -c 10 -P 16 -t ping,set,get,incr,hset -p " + port).split(" ", -1));

        assertThat(report).contains("PING_INLINE", "HSET").doesNotContain("WARNING", "ERR");
        assertThat(muster.counter("counter:__rand_int__").get()).isEqualTo(3200);
    }

    @Test
    void withoutCredentialsAPasswordChoosesItsNamespaceOrIsRefused() throws Exception {
        Namespace monday = muster.namespaces().create("monday");
        Namespace tuesday = muster.namespaces().create("tuesday");

        assertThat(say("AUTH " + monday.token() + "\r\nINCR rows\r\nINCR rows")).isEqualTo("+OK\r\n:1\r\n:2\r\n");
        assertThat(say("HELLO 2 AUTH default " + RunToken.derive("any", tuesday) + "\r\nINCR rows"))
                .endsWith(":1\r\n");
        assertThat(say("AUTH monday\r\nINCR rows")).startsWith("-WRONGPASS").contains("-NOAUTH");
        assertThat(say("AUTH elsewhere/monday/" + monday.generation() + "\r\nINCR rows"))
                .contains("for another cluster");
        assertThat(muster.counter("rows").get()).isZero();
        try (Muster inside = cluster.client().namespace(monday.token()).connect()) {
            assertThat(inside.counter("rows").get()).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"poll", "take"})
    void aNumberedCallGetsTheItemThatADeadNodeWasTakingForIt(String method) throws Exception {
        String queue = "held-" + method;
        muster.queue(queue).putAll(List.of("a", "b"));
        long holder = LeaseCalls.holderOf(queue.getBytes(UTF_8));

        for (int number = 1; number <= 2; number++) {
            byte[] key = new ByteWriter().i64(holder).i64(-number).toArray();
            muster.call("queue", queue, "try-receive", (Object) key);
            assertThat(ask("MUSTER.CALL CLIENT " + queue + " SEQ " + number + " WAITLIMIT 0 queue " + queue + " "
                            + method))
                    .isEqualTo(number == 1 ? "a" : "b");
        }
        assertThat(muster.queue(queue).size()).isZero();
    }

    /** The text of the reply. Closing the sending half would withdraw a take. */
    private static String ask(String command) throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write((command + "\r\nQUIT\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8)
                    .lines()
                    .toList()
                    .get(1);
        }
    }

    @Test
    void mustersOwnClientLearnsThatThisIsTheWrongPort() {
        assertThatThrownBy(Muster.builder().addresses("127.0.0.1:" + port).deadline(Duration.ofSeconds(2))::connect)
                .hasMessageContaining("does not speak Muster's protocol");
    }

    @Test
    void otherClientsShareTheObjects() throws Exception {
        CompletableFuture<Object> awaited = muster.awaitAsync("value", "model", "await");
        assertThat(say("SET model v2 NX")).isEqualTo("+OK\r\n");
        assertThat(awaited.get()).isEqualTo("v2");

        muster.call("map", "sums", "merge", "loss", 0.5);
        muster.call("map", "sums", "merge", "bins", new long[] {1, 2});
        muster.call("latch", "gate", "init", 1);
        assertThat(say("HINCRBYFLOAT sums loss 0.25\nHGET sums bins\nTYPE gate\nSET gate 1\nDEL gate"))
                .matches("\\$4\r\n0.75\r\n-WRONGTYPE.*\r\n\\+latch\r\n-WRONGTYPE.*\r\n:1\r\n");
        assertThat(muster.call("map", "sums", "merge-and-get", "loss", 0.25)).isEqualTo(1.0);
    }

    @Test
    void anArrayKeepsItsTypeAndShape() throws Exception {
        assertThat(say("MUSTER.CALL map arrays merge-and-get grid float32:1x2:1,0.1"))
                .contains("float32:1x2:1.0,0.1");
    }

    @Test
    void smallIntegersAreWidenedOnlyInASum() throws Exception {
        say("MUSTER.CALL map narrow merge total uint8:200,0");
        say("MUSTER.CALL map narrow merge total int16:200,-1 sum");
        assertThat(muster.map("narrow").getLongs("total")).containsExactly(400, -1);
        assertThat(say("MUSTER.CALL map narrow merge-and-get most uint8:200,0 max"))
                .contains("uint8:200,0");
    }

    @Test
    void theGenericCommandTakesNamespacesAndWaitLimits() throws Exception {
        String token = muster.namespaces().create("night").token();
        assertThat(say("MUSTER.CALL NAMESPACE night counter n add 2\nGET n\nMUSTER.CALL NAMESPACE " + token
                        + " counter n get"))
                .isEqualTo(":2\r\n$-1\r\n:2\r\n");
        assertThat(say("MUSTER.CALL NAMESPACE day counter n get")).startsWith("-NO_NAMESPACE");
        assertThat(say("MUSTER.CALL WAITLIMIT 20 barrier alone await 2")).startsWith("-WAIT_LIMIT");
        assertThat(say("MUSTER.CALL CLIENT ada counter n add 1")).startsWith("-ERR CLIENT and SEQ");
        assertThat(say("MUSTER.CALL counter \"\" get\nPING")).matches("-MALFORMED.*\r\n\\+PONG\r\n");
    }

    @Test
    void speaksBothVersionsAndInline() throws Exception {
        assertThat(say("HSET typed 'a b' \"\\x41\\n\"\nHELLO 3\nHGETALL typed\nGET absent\nHELLO 4\nQUIT\nPING"))
                .startsWith(":1\r\n%7\r\n")
                .endsWith("%1\r\n$3\r\na b\r\n$2\r\nA\n\r\n_\r\n-NOPROTO unsupported protocol version\r\n+OK\r\n");
    }

    @Test
    void badInputIsRefusedAfterWhatCameBeforeIt() throws Exception {
        for (String bad : new String[] {"*2000000000", "*1\r\n$99999999", "*1\r\n:1", "*1\r\n$1\r\nabc", "GET \"a"}) {
            assertThat(say("DEL before\nINCR before\n" + bad + "\r\nINCR before"))
                    .matches(":.\r\n:1\r\n-ERR Protocol error.*\r\n");
        }
        assertThat(say("POST / HTTP/1.1\r\n\r\nINCR before")).isEmpty();
        assertThat(say("INCRBYFLOAT before 1e999999999\nGET before")).endsWith("float\r\n$1\r\n1\r\n");
    }

    @Test
    void aClientThatHasClosedItsSendingHalfGetsEveryReplyOfALongPipeline() throws Exception {
        String sets = ("SET half-closed " + "x".repeat(50_000) + "\r\n").repeat(20);
        for (int i = 0; i < 20; i++) {
            assertThat(say(sets + "PING")).isEqualTo("+OK\r\n".repeat(20) + "+PONG\r\n");
        }
        assertThat(say("GET half-closed\r\n".repeat(400) + "PING").length())
                .isEqualTo(400 * ("$50000\r\n\r\n".length() + 50_000) + "+PONG\r\n".length());
    }

    @Test
    void incrementsRunOnceThroughAFailover() throws Exception {
        ClusterView view = cluster.view();
        String key = Stream.iterate(0, i -> i + 1)
                .map(i -> "steady" + i)
                .filter(name ->
                        !cluster.node(0).address().equals(view.locate(name).primary()))
                .findFirst()
                .orElseThrow();
        NodeProcess primary = cluster.nodeAt(view.locate(key).primary());
        try (Socket socket = connect()) {
            BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            for (int total = 0; total < 20_000; ) {
                socket.getOutputStream()
                        .write(("INCR " + key + "\r\n").repeat(2000).getBytes(UTF_8));
                if (total == 10_000) {
                    primary.kill();
                }
                for (int i = 0; i < 2000; i++) {
                    assertThat(replies.readLine()).isEqualTo(":" + ++total);
                }
            }
        } finally {
            cluster.startAll();
            cluster.awaitHealthy();
        }
    }

    @Test
    void writesOfManyKeysRunOnceEachThroughAFailover() throws Exception {
        try (Socket socket = connect()) {
            BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            socket.getOutputStream().write(increments("spread", 100).getBytes(UTF_8));
            for (int reply = 0; reply < 100 * KEYS; reply++) {
                if (reply == 10 * KEYS) {
                    cluster.node(1).kill();
                }
                assertThat(replies.readLine()).isEqualTo(":" + (1 + reply / KEYS));
            }
        } finally {
            cluster.startAll();
            cluster.awaitHealthy();
        }
    }

    @Test
    void aPipelineWhoseNodeDiesLeavesItsFirstWritesAndNoLocks() throws Exception {
        try (Socket socket = connect()) {
            BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            socket.getOutputStream().write(increments("cut", 100).getBytes(UTF_8));
            for (int reply = 0; reply < 10 * KEYS; reply++) {
                replies.readLine();
            }
            cluster.node(0).kill();

            List<Long> counts = IntStream.range(0, KEYS)
                    .mapToObj(key -> muster.counter("cut" + key).get())
                    .toList();
            assertThat(counts).isSortedAccordingTo(Comparator.reverseOrder());
            assertThat(counts.getLast()).isBetween(Math.max(10, counts.getFirst() - 1), counts.getFirst());
        } finally {
            cluster.startAll();
            cluster.awaitHealthy();
        }
    }

    /** Such a key would stay locked for as long as the first key's group had no majority. To lock one takes a second call. */
    @Test
    void aPipelineLocksNoKeyThatIsOnOtherNodesThanItsFirst() throws Exception {
        LocalCluster four = LocalCluster.create(scratch.resolve("four"), 4);
        try {
            four.awaitHealthy();
            ClusterView view = four.view();
            List<String> keys = new ArrayList<>(List.of("k"));
            for (int key = 0; keys.size() < KEYS; key++) {
                if (!view.locate(keys.getLast())
                        .replicas()
                        .containsAll(view.locate("k" + key).replicas())) {
                    keys.add("k" + key);
                }
            }
            String round = keys.stream().map(key -> "INCR " + key + "\r\n").collect(Collectors.joining());
            int commands = 10 * KEYS;
            Address address = Address.parse(view.map().member(0).resp());
            try (Socket socket = new Socket(address.host(), address.port())) {
                socket.getOutputStream().write(round.repeat(10).getBytes(UTF_8));
                BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                for (int reply = 0; reply < commands; reply++) {
                    assertThat(replies.readLine()).isEqualTo(":" + (1 + reply / KEYS));
                }
            }
            assertThat(callsIn(four.view()) - callsIn(view)).isLessThan(commands + KEYS / 2);
        } finally {
            four.delete();
        }
    }

    private static long callsIn(ClusterView view) {
        return view.statuses().values().stream()
                .flatMap(status -> status.replicas().stream())
                .mapToLong(ReplicaReport::calls)
                .sum();
    }

    private static String increments(String prefix, int times) {
        return IntStream.range(0, KEYS)
                .mapToObj(key -> "INCR " + prefix + key + "\r\n")
                .collect(Collectors.joining())
                .repeat(times);
    }

    /** Sends lines, closes the sending half and returns all the replies. */
    private static String say(String lines) throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write((lines + "\r\n").getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static Socket connect() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(port));
        socket.setSoTimeout(60_000);
        return socket;
    }
}
