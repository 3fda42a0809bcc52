package io.muster.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.muster.node.flow.Credits.Fill;
import io.muster.node.relay.Role;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.ReplyBatch;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.server.net.Address;
import io.muster.server.net.Transport;
import io.muster.server.peer.PeerNetwork;
import io.muster.server.redis.RedisConnection;
import io.muster.server.redis.RedisPort;
import io.muster.server.redis.UnwrittenTakes;
import io.muster.state.records.Envelope;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One Redis connection, with the test in the place of its groups. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RedisConnectionTest {
    private static final String TAKE = "MUSTER.CALL queue jobs take\r\n";
    private static final byte[] TRUE = Values.result(true);
    private static final int LONG_BYTES = 8 << 20;
    private static final String START_OF_LONG_SET = "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$" + LONG_BYTES + "\r\n";

    private final Endpoint node = new Endpoint("test", 0, PeerNetwork.Bounds.forMemory(0), Transport.best());
    private final UnwrittenTakes takes = new UnwrittenTakes();
    private final Deque<Forwarded> unread = new ArrayDeque<>();
    private volatile boolean revoked;
    private RedisPort port;
    private Socket client;
    private Channel channel;

    private record Forwarded(long tag, CallView call, int argumentsLength) {}

    @BeforeEach
    void connect() throws Exception {
        port = new RedisPort("test", _ -> new Role(Role.Rank.CLIENT, null, () -> revoked), 0, takes);
        CompletableFuture<Channel> accepted = new CompletableFuture<>();
        Address address = Endpoint.freeAddress();
        new Acceptor(node.host.thread(), socket -> {
                    RedisConnection.adopt(port, socket, node.host);
                    node.host.thread().loop().register(socket);
                    accepted.complete(socket);
                })
                .bind(address, Transport.best());
        client = new Socket(address.host(), address.port());
        channel = accepted.get();
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        node.close();
    }

    @Test
    void aTakeThatTheNodeTurnedBackIsNotMadeAgainOnceItsClientHasClosed() throws Exception {
        node.serving = false;
        send(TAKE);
        client.shutdownOutput();

        assertThat(rest()).startsWith("-WITHDRAWN");
        assertThat(node.forwarded).isEmpty();
    }

    @Test
    void theEndOfTlsWithdrawsATake() throws Exception {
        send(TAKE);
        Object key = firstArgumentOf(next("receive"));
        channel.pipeline().fireUserEventTriggered(SslCloseCompletionEvent.SUCCESS);

        Forwarded release = next("release");
        assertThat(firstArgumentOf(release)).isEqualTo(key);
        answer(release, TRUE);
        assertThat(rest()).startsWith("-WITHDRAWN");
    }

    @Test
    void aTakeIsRenewedWhileItWaitsAndBeginsAgainIfItsLeaseIsLost() throws Exception {
        send(TAKE + "QUIT\r\n");
        Forwarded first = next("receive");
        assertThat(firstArgumentOf(next("renew"))).isEqualTo(firstArgumentOf(first));
        answer(first, Values.result(List.of(1L, "expired")));
        answer(next("confirm"), Status.LEASE_LOST.result(""));

        handOut("job");
        assertThat(rest()).isEqualTo("$3\r\njob\r\n+OK\r\n");
    }

    @Test
    void aGrantIsWrittenOnlyOnceItHasItsTerm() throws Exception {
        send("MUSTER.CALL semaphore gpu acquire 1 60000\r\nQUIT\r\n");
        answer(next("acquire"), Values.result(1L));
        answer(next("renew"), Status.LEASE_LOST.result(""));
        List<Forwarded> releaseAndRequest = List.of(next("release"), next("acquire"));
        answer(releaseAndRequest.getLast(), Values.result(2L));
        answer(next("renew"), TRUE);

        assertThat(rest()).isEqualTo(":2\r\n+OK\r\n");
    }

    @Test
    void aWithdrawnTokenEndsATakeAndItsItemIsPutBack() throws Exception {
        send(TAKE);
        answer(next("receive"), Values.result(List.of(1L, "job")));
        Forwarded confirm = next("confirm");
        revoked = true;

        assertThat(rest()).startsWith("-NOAUTH");
        answer(confirm, TRUE);
        assertThat(firstArgumentOf(next("put"))).isEqualTo("job");
    }

    @Test
    void aNodeThatIsStoppingConfirmsNoItem() throws Exception {
        send(TAKE);
        Forwarded receive = next("receive");
        takes.stop();

        answer(receive, Values.result(List.of(1L, "job")));
        answer(next("release"), TRUE);
        assertThat(rest()).startsWith("-WITHDRAWN the node is stopping");
    }

    @Test
    void aStoppingNodePutsBackAnItemThatItsClientIsSlowToRead() throws Exception {
        send(TAKE);
        handOut("x".repeat(12_000_000));
        assertThat(client.getInputStream().read()).isEqualTo('$');
        CompletableFuture<Void> stopped = CompletableFuture.runAsync(takes::stop, Thread::startVirtualThread);
        answer(next("put"), Values.result(1L));
        stopped.get();
        assertThat(rest()).hasSizeLessThan(12_000_000);
    }

    @Test
    void noTakeBeginsAtANodeThatIsBeingDrained() throws Exception {
        takes.setDraining(true);
        send("PING\r\n" + TAKE);
        assertThat(rest()).startsWith("+PONG\r\n-WITHDRAWN");
        assertThat(node.forwarded).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"latch l await", "barrier b await-round 0", "WAITLIMIT 60000 allreduce a total 0"})
    void aLongCommandBehindAWaitThatIsStillInLineTakesNoMemory(String wait) throws Exception {
        port.commands().setLimit(8_000_000);
        send("INCR waiting\r\nMUSTER.CALL " + wait + "\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$2000000\r\n");
        next();
        node.host.thread().loop().submit(() -> {}).sync();
        assertThat(port.commands().hasRoomFor(7_000_000, Fill.ALL)).isTrue();
    }

    @Test
    void whatWasReadBehindATakeKeepsNobodyOutDuringTheNextWait() throws Exception {
        send(TAKE + "MUSTER.CALL latch l await\r\n" + START_OF_LONG_SET);
        handOut("job");
        port.waiting().incrementAndGet();
        assertThat(rest()).startsWith("$3\r\njob\r\n-OOM");
    }

    @Test
    void aConnectionThatAwaitsItsTurnEndsOnlyOneThatStallsInIt() throws Exception {
        send(START_OF_LONG_SET);
        while (port.commands().hasRoomFor(44 << 20, Fill.ALL)) {
            Thread.sleep(10);
        }
        try (Socket second = new Socket(client.getInetAddress(), client.getPort())) {
            second.getOutputStream().write(START_OF_LONG_SET.getBytes(UTF_8));
            while (channel.isActive()) {
                assertThat(port.waiting()).hasValue(0);
                Thread.sleep(10);
            }
        }
    }

    @Test
    void anOpenTransactionIsReadToItsEndThoughOthersHaveFilledTheBoundOnInput() throws Exception {
        String begin = "MULTI\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$900000\r\n" + "x".repeat(900_000) + "\r\n";
        List<Socket> others = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            Socket socket = i == 7 ? client : new Socket(client.getInetAddress(), client.getPort());
            others.add(socket);
            socket.getOutputStream().write(begin.getBytes(UTF_8));
            assertThat(socket.getInputStream().readNBytes(14)).asString(UTF_8).isEqualTo("+OK\r\n+QUEUED\r\n");
        }
        send("EXEC\r\n");
        assertThat(next().argumentsLength).isGreaterThan(900_000);
        for (Socket socket : others) {
            socket.close();
        }
    }

    @Test
    void aLongTransactionPastTheBoundOnInputRunsOnlyInItsTurn() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        sockets.add(openTransaction(7_280_000));
        send(START_OF_LONG_SET); // It takes the turn, and has it until it is closed for stalling.
        while (port.commands().hasRoomFor(36 << 20, Fill.ALL)) {
            Thread.sleep(10);
        }
        sockets.getFirst().getOutputStream().write("EXEC\r\n".getBytes(UTF_8));
        assertThat(next().argumentsLength).isGreaterThan(900_000);
        assertThat(channel.isActive()).isFalse();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void aTransactionThatStaysOpenPastTheTotalIsRefusedWholeWhenAnotherWaits() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            sockets.add(openTransaction());
        }
        Socket pastTotal = sockets.get(18);
        pastTotal.getOutputStream().write("SET k v\r\nEXEC\r\nPING\r\nQUIT\r\n".getBytes(UTF_8));
        assertThat(pastTotal.getInputStream().readNBytes(4)).asString(UTF_8).isEqualTo("-OOM");
        assertThat(pastTotal.getInputStream().readAllBytes()).asString(UTF_8).containsSubsequence("-OOM", "+PONG");
        assertThat(node.forwarded).isEmpty();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void transactionsWithinTheirTotalMayStayOpenTogether() throws Exception {
        try (Socket first = openTransaction(5_000_000);
                Socket _ = openTransaction(5_000_000)) {
            first.getOutputStream().write("SET k v\r\n".getBytes(UTF_8));
            assertThat(first.getInputStream().readNBytes(9)).asString(UTF_8).isEqualTo("+QUEUED\r\n");
        }
    }

    @Test
    void pausedTransactionsMakeNoOtherCommandWaitForTheTurn() throws Exception {
        try (Socket _ = openTransaction(5_000_000);
                Socket _ = openTransaction(5_000_000)) {
            send(START_OF_LONG_SET); // It would be closed for stalling in its turn, if another needed that.
            while (port.commands().hasRoomFor(33 << 20, Fill.ALL)) {
                Thread.sleep(10);
            }
            openTransaction().close();
            assertThat(channel.isActive()).isTrue();
        }
    }

    private Socket openTransaction() throws IOException {
        return openTransaction(910_000);
    }

    private Socket openTransaction(int bytes) throws IOException {
        String begin = "MULTI\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$" + bytes + "\r\n" + "x".repeat(bytes) + "\r\n";
        Socket socket = new Socket(client.getInetAddress(), client.getPort());
        socket.getOutputStream().write(begin.getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(14)).asString(UTF_8).isEqualTo("+OK\r\n+QUEUED\r\n");
        return socket;
    }

    @Test
    void aLongCommandPassesThoseThatLieBehindWaits() throws Exception {
        port.commands().take(24 << 20);
        CompletableFuture<Void> sent = CompletableFuture.runAsync(() -> assertThatCode(
                        () -> send("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$2000000\r\n" + "x".repeat(2_000_000) + "\r\n"))
                .doesNotThrowAnyException());
        assertThat(next().argumentsLength).isGreaterThan(2_000_000);
        sent.join();
    }

    @Test
    void aResultThatComesAfterItsTokenWasWithdrawnIsNotShown() throws Exception {
        send("MUSTER.CALL value model await\r\n");
        Forwarded wait = next();
        revoked = true;
        answer(wait, Values.result("secret"));
        assertThat(rest()).startsWith("-NOAUTH").doesNotContain("secret");
    }

    @Test
    void theKernelLooksForTheClientOfAWaitingTakeWithinTenSeconds() throws Exception {
        send(TAKE);
        Forwarded take = next();
        while (secondsToFindSilence() > 8) {
            Thread.sleep(20);
        }
        answer(take, Status.DELETED.result(""));
        while (secondsToFindSilence() <= 8) {
            Thread.sleep(20);
        }
        assertThat(channel.config().getOption(EpollChannelOption.TCP_USER_TIMEOUT))
                .isZero();
    }

    @Test
    void theKernelLooksAsSoonForTheClientOfATakeBehindAWait() throws Exception {
        send("MUSTER.CALL latch start await\r\n" + TAKE);
        assertThat(next().call.method().toString()).isEqualTo("await");
        while (secondsToFindSilence() > 8) {
            Thread.sleep(20);
        }
        assertThat(channel.config().getOption(EpollChannelOption.TCP_USER_TIMEOUT))
                .isBetween(1, 8000);
    }

    @Test
    void nothingRunsBehindAChangeWhoseOutcomeIsUnknown() throws Exception {
        send("INCR first\r\nINCR second\r\n");
        answer(next(), Status.EXPIRED.result("too old"));
        assertThat(rest()).matches("-EXPIRED[^\r]*\r\n");
        assertThat(node.forwarded).isEmpty();
    }

    @Test
    void aShortCommandCannotAskForEndlessDescriptions() throws Exception {
        send("COMMAND INFO" + " get".repeat(10_000) + "\r\nQUIT\r\n");
        assertThat(rest().lines().findFirst())
                .hasValueSatisfying(line -> assertThat(line).startsWith("-ERR"));
    }

    private int secondsToFindSilence() {
        return channel.config().getOption(EpollChannelOption.TCP_KEEPIDLE)
                + channel.config().getOption(EpollChannelOption.TCP_KEEPINTVL)
                        * channel.config().getOption(EpollChannelOption.TCP_KEEPCNT);
    }

    private Forwarded next() throws InterruptedException {
        if (unread.isEmpty()) {
            CallSection section = node.forwarded.poll(20, SECONDS);
            assertThat(section).as("the next call").isNotNull();
            Envelopes calls = new Envelopes().wrap(section.bytes(), section.offset(), section.length());
            while (calls.next()) {
                CallView call = calls.parseInto(new Envelope()).call();
                int leftAtHome = section.wholeLength() - section.length();
                unread.add(new Forwarded(calls.tag(), call, call.argumentsLength() + leftAtHome));
            }
        }
        return unread.remove();
    }

    private Forwarded next(String method) throws InterruptedException {
        Forwarded next = next();
        assertThat(next.call.method()).hasToString(method);
        return next;
    }

    private void handOut(String item) throws InterruptedException {
        answer(next("receive"), Values.result(List.of(2L, item)));
        answer(next("confirm"), TRUE);
    }

    private static Object firstArgumentOf(Forwarded forwarded) {
        CallView call = forwarded.call;
        return Values.read(call.arguments());
    }

    private void answer(Forwarded call, byte[] result) {
        ReplyBatch replies = new ReplyBatch();
        replies.add(call.tag, result);
        byte[] batch = replies.bytes().toArray();
        node.host.thread().execute(() -> node.host.relay().onReplies(batch, 0, batch.length, () -> {}));
    }

    private void send(String commands) throws IOException {
        client.getOutputStream().write(commands.getBytes(UTF_8));
    }

    private String rest() throws IOException {
        return new String(client.getInputStream().readAllBytes(), UTF_8);
    }
}
