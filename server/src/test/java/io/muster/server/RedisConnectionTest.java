package io.muster.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.muster.client.engine.calls.Operations;
import io.muster.node.flow.Credits.Fill;
import io.muster.node.relay.Role;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.ReplyBatch;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.server.net.Address;
import io.muster.server.net.Transport;
import io.muster.server.peer.PeerNetwork;
import io.muster.server.redis.Departure;
import io.muster.server.redis.RedisConnection;
import io.muster.server.redis.RedisPort;
import io.muster.server.text.CallText;
import io.muster.state.records.Envelope;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One Redis connection, with the test in the place of its groups. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class RedisConnectionTest {
    private static final String TAKE = "MUSTER.CALL CLIENT ada SEQ 1 queue jobs take\r\n";
    private static final byte[] TRUE = Values.result(true);
    private static final byte[] LOST = Status.LEASE_LOST.result("");
    private static final int LONG_BYTES = 8 << 20;
    private static final String START_OF_LONG_SET = "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$" + LONG_BYTES + "\r\n";

    private final Endpoint node = new Endpoint("test", 0, PeerNetwork.Bounds.forMemory(0), Transport.best());
    private final Departure departure = new Departure();
    private final Deque<Forwarded> unread = new ArrayDeque<>();
    private volatile boolean revoked;
    private RedisPort port;
    private Socket client;
    private Channel channel;

    private record Forwarded(long tag, CallView call, int argumentsLength) {}

    @BeforeEach
    void connect() throws Exception {
        port = new RedisPort("test", _ -> new Role(Role.Rank.CLIENT, null, () -> revoked), 0, departure);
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
        Object key = firstArgumentOf(requestOfTake());
        channel.pipeline().fireUserEventTriggered(SslCloseCompletionEvent.SUCCESS);

        Forwarded release = next("release");
        assertThat(firstArgumentOf(release)).isEqualTo(key);
        answer(release, TRUE);
        assertThat(rest()).startsWith("-WITHDRAWN");
    }

    @Test
    void aTakeIsRenewedWhileItWaitsAndBeginsAgainIfItsLeaseIsLost() throws Exception {
        send(TAKE + "QUIT\r\n");
        Forwarded first = requestOfTake();
        assertThat(firstArgumentOf(next("renew"))).isEqualTo(firstArgumentOf(first));
        answer(next("confirm-take"), LOST);
        answer(first, Values.result(List.of(1L, "expired")));
        answer(next("confirm-take"), LOST);
        answer(next("release"), LOST);
        Forwarded ofOldest = next("confirm-take");
        long holder = new ByteReader((byte[]) firstArgumentOf(first)).i64();
        assertThat(firstArgumentOf(ofOldest)).isEqualTo(LeaseCalls.oldestFor(holder, 0));
        answer(ofOldest, LOST);

        handOut(next("receive"), "job");
        assertThat(rest()).isEqualTo("$3\r\njob\r\n+OK\r\n");
    }

    @Test
    void aTransactionAnswersPingEchoAndSelectInTheirPlaces() throws Exception {
        send(
                "MULTI\r\nPING\r\nMGET k k\r\nECHO a\r\nSELECT 1\r\nINCR k\r\nEXEC\r\nMULTI\r\nSELECT 0\r\nEXEC\r\nQUIT\r\n");
        String values = "*2\r\n$2\r\n\r\n\r\n$-1\r\n";
        answer(next(), Values.result(List.of(2L, (values + ":1\r\n").getBytes(StandardCharsets.UTF_8))));

        assertThat(rest().replace("+QUEUED\r\n", ""))
                .isEqualTo("+OK\r\n*5\r\n+PONG\r\n" + values + "$1\r\na\r\n-ERR DB index is out of range\r\n:1\r\n"
                        + "+OK\r\n*1\r\n+OK\r\n+OK\r\n");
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
    void aWaitThatLostItsGrantNamesThatAndSoHearsOfADelete() throws Exception {
        send("MUSTER.CALL queue jobs receive\r\nQUIT\r\n");
        answer(next("receive"), Values.result(List.of(7L, "last")));
        answer(next("renew"), LOST);
        next("release");

        Forwarded again = next("receive");
        ByteReader arguments = again.call.arguments();
        Values.read(arguments); // The key.
        assertThat(Values.read(arguments)).isEqualTo(7L);
        answer(again, Status.DELETED.result(""));
        assertThat(rest()).startsWith("-DELETED");
    }

    @Test
    void aWithdrawnTokenEndsATakeWithoutShowingItsItem() throws Exception {
        send(TAKE);
        answer(requestOfTake(), Values.result(List.of(1L, "job")));
        next("confirm-take");
        revoked = true;

        assertThat(rest()).startsWith("-NOAUTH").doesNotContain("job");
    }

    @Test
    void aNodeThatIsStoppingWithdrawsATakeAndReleasesItsLease() throws Exception {
        send(TAKE);
        requestOfTake();
        CompletableFuture<Void> stopped = stop();

        answer(next("release"), TRUE);
        assertThat(rest()).startsWith("-WITHDRAWN the node is stopping");
        stopped.get();
    }

    @Test
    void aNodeThatIsStoppingConfirmsNoItem() throws Exception {
        send(TAKE);
        Forwarded request = requestOfTake();
        CompletableFuture<Void> stopped = stop();
        Forwarded release = next("release");

        answer(request, Values.result(List.of(1L, "job")));
        answer(release, TRUE);
        assertThat(rest()).startsWith("-WITHDRAWN the node is stopping").doesNotContain("job");
        stopped.get();
        assertThat(unread).isEmpty();
        assertThat(node.forwarded).isEmpty();
    }

    @Test
    void aStopEndsBesideAClientThatNeverReads() throws Exception {
        send(TAKE);
        handOut(requestOfTake(), "x".repeat(12_000_000));
        assertThat(client.getInputStream().read()).isEqualTo('$');

        assertThat(stop()).succeedsWithin(20, SECONDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaseWhoseReplyIsUnsentIsReleasedBeforeTheNodeHandsOver(boolean clientCloses) throws Exception {
        send("MUSTER.CALL queue jobs receive 3600000\r\n");
        Forwarded request = next("receive");
        answer(request, Values.result(List.of(1L, "x".repeat(12_000_000))));
        answer(next("renew"), TRUE);
        assertThat(client.getInputStream().read()).isEqualTo('*');
        CompletableFuture<Void> stopped = CompletableFuture.runAsync(departure::stopCalls, Thread::startVirtualThread);
        if (clientCloses) {
            client.close();
        }

        Forwarded release = next("release");
        assertThat(firstArgumentOf(release)).isEqualTo(firstArgumentOf(request));
        assertThat(stopped).isNotDone();
        answer(release, TRUE);
        stopped.get();
        if (!clientCloses) {
            assertThat(rest()).hasSizeLessThan(12_000_000);
        }
    }

    @Test
    void theRepeatOfATakeGetsItsRecordThoughItsClientHasClosed() throws Exception {
        send("MUSTER.CALL latch l await\r\n" + TAKE);
        Forwarded wait = next("await");
        channel.pipeline().fireUserEventTriggered(SslCloseCompletionEvent.SUCCESS);
        node.host.thread().loop().submit(() -> {}).sync();
        answer(wait, TRUE);

        answer(next("confirm-take"), Values.result(List.of(2L, "job")));
        assertThat(rest()).isEqualTo(":1\r\n$3\r\njob\r\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWithdrawnTakeDoesNotDenyThatItsNumberHoldsAnItem(boolean draining) throws Exception {
        departure.setDraining(draining);
        send(TAKE);
        client.shutdownOutput();
        assertThat(rest()).startsWith("-WITHDRAWN").endsWith("the same SEQ (the outcome is unknown)\r\n");
    }

    @Test
    void aStoppingNodeDeliversItsLastReplyToAClientThatGoesOnSending() throws Exception {
        String value = "x".repeat(4_000_000);
        send("MUSTER.CALL map m remove k\r\n");
        answer(next("remove"), Values.result(value));
        assertThat(client.getInputStream().readNBytes(10)).asString(UTF_8).isEqualTo("$4000000\r\n");
        CompletableFuture<Void> stopped = stop();

        assertThat(readSlowlyWhileSending(value.length())).isEqualTo(value.length());
        stopped.get();
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void inputBehindQuitDestroysNoEarlierReply() throws Exception {
        send("MUSTER.CALL map m remove k\r\nQUIT\r\n");
        answer(next("remove"), Values.result("x".repeat(4_000_000)));
        assertThat(readSlowlyWhileSending(4_000_000)).isEqualTo(4_000_000);
    }

    @ParameterizedTest
    @CsvSource({
        "queue q take, CLIENT name SEQ n",
        "NAMESPACE night queue q poll, CLIENT name SEQ n",
        "CLIENT ada SEQ 1 queue q receive, use take or poll",
        "CLIENT ada SEQ 1 queue q try-receive key, use take or poll",
        "CLIENT ada SEQ 1 semaphore s acquire 1, leave out CLIENT",
        "CLIENT ada SEQ 1 queue q confirm 1, leave out CLIENT",
        "CLIENT ada SEQ 1 queue q release 1, leave out CLIENT",
        "CLIENT ada SEQ 1 semaphore s renew 1 3000, leave out CLIENT"
    })
    void aCallThatCouldNotRunOnceIsRefusedWithAdvice(String call, String advice) throws Exception {
        send("MUSTER.CALL " + call + "\r\nQUIT\r\n");
        assertThat(rest()).startsWith("-BAD_ARGUMENT").contains(advice).endsWith("+OK\r\n");
        assertThat(node.forwarded).isEmpty();
    }

    @Test
    void anItemWhoseReplyWouldBeTooLongIsReleasedUnconfirmed() throws Exception {
        double[] longAsText = new double[120_000];
        Arrays.fill(longAsText, 1e300);
        send(TAKE + "QUIT\r\n");
        answer(requestOfTake(), Values.result(List.of(1L, longAsText)));

        answer(next("release"), TRUE);
        assertThat(rest()).startsWith("-TOO_LARGE the item stays");
    }

    @Test
    void aLongLeaseWhoseClientHasGoneIsReleasedUntilThatGetsThrough() throws Exception {
        send("MUSTER.CALL semaphore gpu acquire 1 3600000\r\n");
        answer(next("acquire"), Values.result(1L));
        Forwarded term = next("renew");
        client.close();
        answer(next("release"), Status.EXPIRED.result("the group was away for minutes"));
        answer(term, TRUE);

        assertThat(firstArgumentOf(next("release"))).isEqualTo(firstArgumentOf(term));
    }

    @Test
    void aTakeWithAnEmptyNameIsRefusedBehindAnotherCall() throws Exception {
        send("MUSTER.CALL counter c add 1\r\nMUSTER.CALL queue \"\" receive\r\nQUIT\r\n");
        answer(next("add"), Values.result(1L));
        assertThat(rest()).matches(":1\r\n-MALFORMED an object's name[^\r]*\r\n\\+OK\r\n");
    }

    @Test
    void anUnexpectedExceptionEndsOnlyItsConnection() throws Exception {
        send("PING\r\nINCR first\r\nINCR second\r\n");
        answer(next(), Values.result("no script's result"));
        assertThat(rest()).isEqualTo("+PONG\r\n");
        assertThat(node.forwarded).isEmpty();
        openTransaction().close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "queue q put LONG",
                "value v set {\"a\":[LONG]}",
                "map m merge k LONG max",
                "map m merge k uint8:LONG",
                "map m merge k uint8:200,1 \"s\\u0075m\"",
                "allreduce a contribute 2 0 0 \"\\u0073um\" uint8:200,1",
                "allreduce a allgather 1 0 0 LONG",
                "tally t vote LONG",
                "tasks t renew 1 LONG"
            })
    void aCallHasTheBytesThatAClientGivesIt(String pattern) throws Exception {
        String line = pattern.replace("LONG", "7,".repeat(63) + "7");
        send("MUSTER.CALL '" + line.replace(" ", "' '") + "'\r\n");

        CallView sent = next().call;
        CallText call = CallText.parse(line);
        assertThat(Arrays.copyOfRange(sent.bytes(), sent.operationOffset(), sent.end()))
                .isEqualTo(Operations.encode(
                        call.type(),
                        call.name(),
                        call.method(),
                        call.arguments().toArray()));
    }

    @Test
    void aNegativeZeroKeepsItsSign() throws Exception {
        send("MUSTER.CALL value v get\r\nQUIT\r\n");
        answer(next("get"), Values.result(new double[] {-0.0, 0.0}));
        assertThat(rest()).isEqualTo("*2\r\n$2\r\n-0\r\n$1\r\n0\r\n+OK\r\n");
    }

    @Test
    void noTakeBeginsAtANodeThatIsBeingDrained() throws Exception {
        departure.setDraining(true);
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
        handOut(requestOfTake(), "job");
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
        Forwarded take = requestOfTake();
        while (secondsToFindSilence() > 8) {
            Thread.sleep(20);
        }
        handOut(take, "job");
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

    /** Grants the calls by which the node claims a chosen number. */
    private Forwarded next() throws InterruptedException {
        Forwarded next = nextOfAll();
        while (next.call.method().toString().equals("$choose-numbers")
                || next.call.name().toString().startsWith("{$claims/")) {
            answer(next, TRUE);
            next = nextOfAll();
        }
        return next;
    }

    private Forwarded nextOfAll() throws InterruptedException {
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

    /** It follows the take's search for its own record. */
    private Forwarded requestOfTake() throws InterruptedException {
        answer(next("confirm-take"), LOST);
        return next("receive");
    }

    private void handOut(Forwarded request, String item) throws InterruptedException {
        byte[] grant = Values.result(List.of(2L, item));
        answer(request, grant);
        answer(next("confirm-take"), grant);
    }

    private CompletableFuture<Void> stop() {
        return CompletableFuture.runAsync(departure::stopCalls, Thread::startVirtualThread)
                .thenRunAsync(departure::deliverReplies, Thread::startVirtualThread);
    }

    /** Returns how many of those bytes came. */
    private int readSlowlyWhileSending(int bytes) throws Exception {
        int read = 0;
        for (int step = 0; step < 200; step++) {
            read += client.getInputStream().readNBytes(bytes / 200).length;
            Thread.sleep(1);
            try {
                send("PING\r\n");
            } catch (IOException _) {
                // The node has closed, which it may once all of the reply is on this side.
            }
        }
        return read;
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
