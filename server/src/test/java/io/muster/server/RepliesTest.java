package io.muster.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Credentials;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.protocol.net.Tls;
import io.muster.server.net.Transport;
import io.muster.server.peer.PeerNetwork;
import io.muster.server.security.CredentialsFolder;
import io.muster.server.security.Security;
import io.muster.server.security.TlsSecurity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replies go straight to their socket until it is full, then through the channel's queue, and then straight again. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class RepliesTest {
    private static final int BURSTS = 2;

    /** Together far more than the system buffers for one connection. */
    private static final int CALLS_IN_A_BURST = 2000;

    static Stream<Transport> transports() {
        return Stream.of(Transport.best(), Transport.nio());
    }

    @ParameterizedTest
    @MethodSource("transports")
    void aReaderThatFallsBehindGetsEveryByteInOrder(Transport transport) throws Exception {
        try (Endpoint node = node(transport, Security.NONE);
                Socket socket = new Socket()) {
            fallBehindAndCatchUp(node, socket, "");
        }
    }

    @Test
    void aReplyDoesNotPassAQueuedOneWhenTheSocketHasRoomAgain() throws Exception {
        byte[] large = new ByteWriter().raw(call(0)).raw(new byte[12 << 20]).toArray();
        List<byte[]> calls = List.of(large, call(1));
        try (Endpoint node = node(Transport.best(), Security.NONE);
                Socket socket = new Socket()) {
            greet(node, socket, "");
            // The relay stands still between the two replies, while this thread empties the socket.
            node.afterEcho = () -> new CompletableFuture<>()
                    .completeOnTimeout(true, 300, MILLISECONDS)
                    .join();
            ByteWriter both = new ByteWriter();
            calls.forEach(
                    call -> both.i32(2 + call.length).u8(Frames.CALL).u8(0).raw(call));
            socket.getOutputStream().write(both.toArray());
            for (byte[] call : calls) {
                assertEchoes(receive(socket), 0, call);
            }
        }
    }

    @Test
    void noReplyBypassesTls(@TempDir Path folder) throws Exception {
        CredentialsFolder credentials = new CredentialsFolder(folder.resolve("credentials"));
        credentials.create(List.of(), CredentialsFolder.USUAL_LIFE);
        Tls trust = Tls.trusting(Files.readString(credentials.worker().resolve(Credentials.AUTHORITY_FILE)), "ca.pem");
        String token = Files.readString(credentials.worker().resolve(Credentials.TOKEN_FILE));
        try (Endpoint node = node(Transport.best(), TlsSecurity.read(credentials.node(), credentials.root()));
                Socket socket = trust.context().getSocketFactory().createSocket()) {
            fallBehindAndCatchUp(node, socket, token.strip());
        }
    }

    @Test
    void aClientThatFallsSilentIsClosedAndOneThatPingsIsNot() throws Exception {
        try (Endpoint node = new Endpoint(
                        "test", 0, PeerNetwork.Bounds.forMemory(0), Transport.best(), Security.NONE, 1000);
                Socket pinging = new Socket();
                Socket silent = new Socket()) {
            greet(node, pinging, "");
            greet(node, silent, "");
            FutureTask<Integer> end = new FutureTask<>(silent.getInputStream()::read);
            Thread.startVirtualThread(end);
            for (int pingsAfterEnd = 0; pingsAfterEnd < 2; pingsAfterEnd += end.isDone() ? 1 : 0) {
                send(pinging, new ByteWriter().u8(Frames.PING));
                assertThat(receive(pinging).u8()).isEqualTo(Frames.PONG);
                Thread.sleep(20);
            }
            assertThat(end.get()).isEqualTo(-1);
        }
    }

    private static Endpoint node(Transport transport, Security security) {
        return new Endpoint("test", 0, PeerNetwork.Bounds.forMemory(0), transport, security);
    }

    private static void fallBehindAndCatchUp(Endpoint node, Socket socket, String token) throws Exception {
        Semaphore echoed = new Semaphore(0);
        node.afterEcho = echoed::release;
        greet(node, socket, token);
        for (int burst = 0; burst < BURSTS; burst++) {
            // Lone replies go straight, so the socket takes part of one. Others pile up behind the channel's queue.
            boolean oneByOne = burst == 0;
            FutureTask<?> sending = new FutureTask<>(() -> {
                for (int id = 0; id < CALLS_IN_A_BURST; id++) {
                    send(socket, new ByteWriter().u8(Frames.CALL).varint(id).raw(call(id)));
                    echoed.acquire(oneByOne ? 1 : 0);
                }
                return null;
            });
            Thread.startVirtualThread(sending);
            Thread.sleep(200);
            for (int id = 0; id < CALLS_IN_A_BURST; id++) {
                assertEchoes(receive(socket), id, call(id));
            }
            sending.get();
        }
    }

    private static void assertEchoes(ByteReader reply, int id, byte[] call) {
        assertThat(reply.u8()).isEqualTo(Frames.REPLY);
        assertThat(reply.varint()).isEqualTo(id);
        reply.varint(); // The cluster time.
        assertThat(Arrays.mismatch(reply.raw(reply.remaining()), Values.result(call)))
                .isEqualTo(-1);
    }

    private static void greet(Endpoint node, Socket socket, String token) throws IOException {
        socket.setReceiveBufferSize(64 << 10);
        socket.connect(new InetSocketAddress(node.address.host(), node.address.port()));
        send(
                socket,
                new ByteWriter()
                        .u8(Frames.HELLO)
                        .i32(Frames.MAGIC)
                        .varint(Frames.VERSION)
                        .text(token));
        assertThat(receive(socket).u8()).isEqualTo(Frames.WELCOME);
    }

    /** Now and then one is too large to go straight to a socket. */
    private static byte[] call(int id) {
        Random random = new Random(id);
        byte[] payload = new byte[id % 500 == 499 ? 100_000 : random.nextInt(10_000)];
        random.nextBytes(payload);
        ByteWriter out = new ByteWriter();
        CallHeader.unrecorded(out, 0, CallHeader.DEFAULT_NAMESPACE);
        return Operation.begin(out, Operation.NODE_TYPE, "any", "echo")
                .raw(payload)
                .toArray();
    }

    private static void send(Socket socket, ByteWriter frame) throws IOException {
        socket.getOutputStream()
                .write(new ByteWriter().i32(frame.size()).raw(frame.toArray()).toArray());
    }

    private static ByteReader receive(Socket socket) throws IOException {
        int length = new ByteReader(socket.getInputStream().readNBytes(Integer.BYTES)).i32();
        return new ByteReader(socket.getInputStream().readNBytes(length));
    }
}
