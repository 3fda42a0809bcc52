package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.server.net.Address;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** By a numbered take, or by receive and confirm, a Redis client loses no item and confirms none twice. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RedisTakeFaultsIT {
    private static final int NODES = 4;
    private static final AtomicInteger TURN = new AtomicInteger();

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Muster muster;
    private static List<Address> ports;

    private final Queue<Long> confirmed = new ConcurrentLinkedQueue<>();

    /** Received, but the answer to the confirm was lost. */
    private final Queue<Long> inDoubt = new ConcurrentLinkedQueue<>();

    private volatile boolean isOver;

    @BeforeAll
    static void startNodes() throws Exception {
        Path folder = scratch.resolve("cluster");
        new Shell(scratch)
                .with("MUSTER_JAVA_OPTS", "-Xms64m -Xmx256m -XX:ActiveProcessorCount=2")
                .run("local start --nodes", NODES, "--port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        muster = cluster.client().deadline(Duration.ofMinutes(2)).connect();
        ports = IntStream.range(0, NODES)
                .mapToObj(
                        node -> Address.parse(cluster.view().map().member(node).resp()))
                .toList();
    }

    @AfterAll
    static void deleteCluster() throws IOException {
        muster.close();
        cluster.delete();
    }

    @Test
    void throughAKillAnOrderlyStopAndADrain() throws Exception {
        long put = 0;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> takers = new ArrayList<>();
            for (String name : List.of("ada", "bob", "cyd", "dan")) {
                takers.add(threads.submit(() -> takeByNumber(name)));
                takers.add(threads.submit(this::receiveAndConfirm));
            }
            Future<?> faults = threads.submit((Callable<?>) RedisTakeFaultsIT::killStopAndDrain);
            try {
                while (!faults.isDone()) {
                    muster.call("queue", "jobs", "put", put++);
                }
                faults.get();
                while (muster.queue("jobs").size() > 0 && takers.stream().noneMatch(Future::isDone)) {
                    Thread.sleep(50);
                }
            } finally {
                isOver = true;
            }
            for (Future<?> taker : takers) {
                taker.get();
            }
        }
        assertThat(confirmed).isNotEmpty().doesNotHaveDuplicates();
        assertThat(LongStream.range(0, put).filter(item -> !confirmed.contains(item) && !inDoubt.contains(item)))
                .as("the lost items")
                .isEmpty();
    }

    @Test
    void overAQuotaATakeIsRefusedAndReceiveMakesRoom() throws Exception {
        Namespace run = muster.namespaces().create("over");
        String in = "NAMESPACE " + run.token();
        try (Muster driver = cluster.client().namespace(run.token()).connect()) {
            driver.queue("jobs").put(7L);
            driver.value("ballast").set(new byte[2 << 20]);
            muster.namespaces().setQuota(run, 1L << 20);
            for (int seq = 1;
                    !repeat(in + " CLIENT eve SEQ " + seq + " counter c get").startsWith("-NO_ROOM");
                    seq++) {
                Thread.sleep(20);
            }

            assertThat(repeat(in + " CLIENT eve SEQ 1000000 queue jobs take")).startsWith("-NO_ROOM");
            String[] grant = repeat(in + " queue jobs receive").split(" :", -1);
            assertThat(grant[2]).isEqualTo("7");
            assertThat(repeat(in + " queue jobs confirm " + grant[1])).isEqualTo(":1");
            assertThat(driver.queue("jobs").size()).isZero();
        }
    }

    @Test
    void aCheckpointFreesNumberedTakesWhichThenRunNowhere() throws Exception {
        Namespace run = muster.namespaces().create("small");
        muster.namespaces().setQuota(run, 1L << 20);
        String in = "NAMESPACE " + run.token();
        for (int seq = 1; seq <= 60; seq++) {
            String item = seq + "x".repeat(60_000);
            untilThereIsRoom(in + " queue jobs put " + item);
            assertThat(untilThereIsRoom(in + " CLIENT fay SEQ " + seq + " queue jobs take"))
                    .endsWith(" " + item);
            assertThat(repeat(in + " checkpoint $checkpoint/fay store " + (seq + 1) + " 1 base64: null"))
                    .isEqualTo(":1");
        }
        while (repeat(in + " CLIENT fay SEQ 1 counter c add 1").startsWith("-CONFLICT")) {
            Thread.sleep(100); // Its claim has yet to be freed.
        }
        for (int counter = 0; counter < 16; counter++) {
            assertThat(untilThereIsRoom(in + " CLIENT fay SEQ 1 counter c" + counter + " add 1"))
                    .startsWith("-SUPERSEDED");
        }
    }

    private static Object killStopAndDrain() throws Exception {
        cluster.node(0).kill();
        cluster.start(0);
        cluster.awaitHealthy();
        cluster.node(1).stop();
        cluster.start(1);
        cluster.awaitHealthy();
        cluster.node(2).kill();
        cluster.start(2);
        cluster.awaitHealthy();
        return new Shell(scratch)
                .run(
                        "drain",
                        cluster.node(3).address(),
                        "--cluster",
                        cluster.node(0).address())
                .succeeds();
    }

    private void takeByNumber(String name) {
        for (int seq = 1; !isOver; seq++) {
            String reply = repeat("CLIENT " + name + " SEQ " + seq + " WAITLIMIT 200 queue jobs take");
            if (!reply.startsWith("-WAIT_LIMIT")) {
                confirmed.add(Long.valueOf(reply.substring(1)));
            }
        }
    }

    private void receiveAndConfirm() {
        while (!isOver) {
            String[] grant = attempt("WAITLIMIT 200 queue jobs receive 2000").split(" :", -1);
            if (grant[0].equals("*2")) {
                String reply = attempt("queue jobs confirm " + grant[1]);
                if (!reply.startsWith("-LEASE_LOST")) {
                    (reply.equals(":1") ? confirmed : inDoubt).add(Long.valueOf(grant[2]));
                }
            }
        }
    }

    private static String untilThereIsRoom(String call) throws InterruptedException {
        String reply = repeat(call);
        for (; reply.startsWith("-FULL") || reply.startsWith("-NO_ROOM"); reply = repeat(call)) {
            Thread.sleep(100);
        }
        return reply;
    }

    private static String repeat(String call) {
        String reply;
        do {
            reply = attempt(call);
        } while (reply.isEmpty() || reply.startsWith("-WITHDRAWN") || reply.startsWith("-NOT_SENT"));
        return reply;
    }

    /** At the next node. Returns the reply's lines joined by spaces, or nothing if the connection broke. */
    private static String attempt(String call) {
        Address port = ports.get(TURN.getAndIncrement() % NODES);
        try (Socket socket = new Socket(port.host(), port.port())) {
            socket.getOutputStream().write(("MUSTER.CALL " + call + "\r\nQUIT\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8)
                    .replace("+OK\r\n", "")
                    .replace("\r\n", " ")
                    .strip();
        } catch (IOException _) {
            return "";
        }
    }
}
