package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.server.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Redis client that has gone keeps nothing from the others. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RedisTakesIT {
    private static final String WITHDRAWN = "-WITHDRAWN [^\r]+\r\n";

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Muster muster;

    @BeforeAll
    static void startNode() throws Exception {
        Path folder = scratch.resolve("cluster");
        new Shell(scratch)
                .with("MUSTER_JAVA_OPTS", "-Xms64m -Xmx256m")
                .run("local start --nodes 1 --port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        muster = cluster.client().connect();
    }

    @AfterAll
    static void deleteCluster() throws IOException {
        muster.close();
        cluster.delete();
    }

    @ParameterizedTest
    @ValueSource(strings = {"take", "poll"})
    void noTakeBeginsBehindAWaitOnceTheClientHasClosed(String method) throws IOException {
        muster.call("latch", "before-" + method, "init", 1);
        muster.call("queue", method, "put", "job");
        try (Socket gone = send("MUSTER.CALL latch before-%s await\r\nMUSTER.CALL CLIENT %1$s SEQ 1 queue %1$s %1$s"
                .formatted(method))) {
            gone.shutdownOutput();
            muster.latch("before-" + method).countDown();
            assertThat(rest(gone)).doesNotContain("job").containsPattern(WITHDRAWN);
        }
        assertThat(muster.call("queue", method, "size")).isEqualTo(1L);
    }

    @Test
    void whatATakeGetsAsItsClientClosesIsGivenBack() throws IOException {
        muster.call("queue", "raced", "put", "job");
        muster.call("semaphore", "raced-permits", "init", 1);
        int withdrawn = 0;
        for (int i = 0; i < 20; i++) {
            try (Socket gone = send("MUSTER.CALL CLIENT racer SEQ %d queue raced take".formatted(i + 1))) {
                gone.shutdownOutput();
                if (rest(gone).matches(WITHDRAWN)) {
                    withdrawn++;
                } else {
                    muster.call("queue", "raced", "put", "job");
                }
            }
            try (Socket gone = send("MUSTER.CALL semaphore raced-permits acquire 1")) {
                gone.shutdownOutput();
                String reply = rest(gone);
                if (!reply.matches(WITHDRAWN)) {
                    muster.call(
                            "semaphore",
                            "raced-permits",
                            "release",
                            Long.valueOf(reply.substring(1).strip()));
                }
            }
            assertThat(muster.call("queue", "raced", "size")).isEqualTo(1L);
            assertThat(muster.call("semaphore", "raced-permits", "available")).isEqualTo(1L);
        }
        assertThat(withdrawn).isPositive();
    }

    @Test
    void aCloseIsSeenBehindALongPipeline() throws IOException {
        try (Socket gone = send("MUSTER.CALL CLIENT long SEQ 1 queue long take\r\n" + set(8_000_000))) {
            gone.shutdownOutput();
            assertThat(rest(gone)).matches(WITHDRAWN).contains("closed");
        }
    }

    @Test
    void aTakeWithMoreBehindItThanTheNodeReadsIsWithdrawn() throws IOException {
        try (Socket blind = send("MUSTER.CALL CLIENT longer SEQ 1 queue longer take")) {
            CompletableFuture<Void> sending = CompletableFuture.runAsync(
                    () -> {
                        try {
                            blind.getOutputStream()
                                    .write(set(15_000_000).repeat(4).getBytes(UTF_8));
                        } catch (IOException _) {
                            // The node has closed the connection, as it should.
                        }
                    },
                    Thread::startVirtualThread);
            assertThat(sending).succeedsWithin(30, TimeUnit.SECONDS);
        }
        muster.call("queue", "longer", "put", "job");
        assertThat(muster.call("queue", "longer", "size")).isEqualTo(1L);
    }

    @Test
    void anItemThatNeverLeftTheNodeIsGivenBack() throws IOException {
        muster.call("queue", "unread", "put", "x".repeat(12_000_000));
        try (Socket gone = send("MUSTER.CALL queue unread receive 3600000")) {
            assertThat(gone.getInputStream().read()).isEqualTo('*');
        }
        assertThat(muster.awaitAsync("queue", "unread", "take").thenApply(item -> ((String) item).length()))
                .succeedsWithin(30, TimeUnit.SECONDS)
                .isEqualTo(12_000_000);
    }

    @Test
    void aNamedTakeOutlivesTheWithdrawalOfItsEarlierConnection() throws Exception {
        String take = "MUSTER.CALL CLIENT ada SEQ 1 queue named take";
        try (Socket first = send(take);
                Socket second = send("PING\r\n" + take)) {
            assertThat(second.getInputStream().readNBytes(7)).asString(UTF_8).isEqualTo("+PONG\r\n");
            muster.call("queue", "named", "poll"); // It follows both takes through the log.
            first.shutdownOutput();
            assertThat(rest(first)).startsWith("-WITHDRAWN");
            muster.call("queue", "named", "put", "job");
            assertThat(second.getInputStream().readNBytes(9)).asString(UTF_8).isEqualTo("$3\r\njob\r\n");
        }
    }

    /** To the node, a client that neither reads nor writes is just what a frozen one is. */
    @Test
    void aFrozenClientKeepsWhatItTakesButNotWhatItReceives() throws Exception {
        try (Socket taker = send("MUSTER.CALL CLIENT frozen SEQ 1 queue frozen take");
                Socket receiver = send("MUSTER.CALL queue lent receive 2000")) {
            muster.call("queue", "frozen", "put", "job");
            muster.call("queue", "lent", "put", "job");
            assertThat(taker.getInputStream().read()).isEqualTo('$');
            assertThat(receiver.getInputStream().read()).isEqualTo('*');

            assertThat(replyTo("MUSTER.CALL CLIENT lent SEQ 1 queue lent take")).isEqualTo("$3 job");
            assertThat(muster.call("queue", "frozen", "size")).isEqualTo(0L);
            assertThat(replyTo("MUSTER.CALL CLIENT frozen SEQ 1 queue frozen take"))
                    .isEqualTo("$3 job");
        }
    }

    @Test
    void aReceivedItemIsConfirmedByItsNumberFromAnyConnection() throws IOException {
        muster.call("queue", "received", "put", "job");
        String[] grant = replyTo("MUSTER.CALL queue received receive 60000").split(" ", -1);
        assertThat(grant).startsWith("*2").endsWith("job");
        assertThat(replyTo("MUSTER.CALL CLIENT received SEQ 1 queue received poll"))
                .isEqualTo("$-1");

        String confirm = "MUSTER.CALL queue received confirm " + grant[1].substring(1);
        assertThat(replyTo(confirm)).isEqualTo(":1");
        assertThat(replyTo(confirm)).startsWith("-LEASE_LOST");
        assertThat(muster.call("queue", "received", "size")).isEqualTo(0L);
    }

    @Test
    void aNamedCallRepeatsItsItemOrTheLackOfOneAndHoldsNoLease() throws IOException {
        muster.call("queue", "repeated", "put", "first");
        for (int run = 0; run < 2; run++) {
            assertThat(replyTo("MUSTER.CALL CLIENT bob SEQ 1 queue repeated take"))
                    .isEqualTo("$5 first");
            assertThat(replyTo("MUSTER.CALL CLIENT bob SEQ 2 queue repeated poll"))
                    .isEqualTo("$-1");
            assertThat(replyTo("MUSTER.CALL CLIENT bob SEQ 3 WAITLIMIT 1 queue repeated take"))
                    .startsWith("-WAIT_LIMIT");
            assertThat(muster.call("queue", "repeated", "put", "later")).isEqualTo(run + 1L);
        }
        assertThat(replyTo("MUSTER.CALL CLIENT bob SEQ 4 semaphore s acquire 1"))
                .contains("a named client cannot");
        assertThat(replyTo("MUSTER.CALL CLIENT bob SEQ 4 queue repeated receive"))
                .contains("leave out CLIENT");
        assertThat(replyTo("MUSTER.CALL CLIENT repeated SEQ 1 queue repeated take 5"))
                .contains("too many arguments");
    }

    @Test
    void aNamedTakeWhoseQueueWasDeletedSaysSoAgain() throws IOException {
        String take = "MUSTER.CALL CLIENT cyd SEQ 1 queue ended take";
        try (Socket first = send(take + "\r\nQUIT")) {
            while (!muster.queue("ended").delete()) {
                Thread.onSpinWait();
            }
            assertThat(rest(first)).startsWith("-DELETED");
        }
        muster.call("queue", "ended", "put", "job");

        assertThat(replyTo(take)).startsWith("-DELETED");
    }

    /** Its lines, joined by spaces. */
    private static String replyTo(String command) throws IOException {
        try (Socket socket = send(command + "\r\nQUIT")) {
            return rest(socket).replace("\r\n+OK\r\n", "").replace("\r\n", " ");
        }
    }

    private static String set(int bytes) {
        return "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$" + bytes + "\r\n" + "x".repeat(bytes) + "\r\n";
    }

    private static Socket send(String lines) throws IOException {
        int port = Address.parse(cluster.view().map().member(0).resp()).port();
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write((lines.strip() + "\r\n").getBytes(UTF_8));
        return socket;
    }

    private static String rest(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
