package io.muster.client.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.client.NodeFrames;
import io.muster.client.SocketNode;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.protocol.net.HostResolver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The deadline is shorter than the engine's patience with one silent address, so waiting that out cannot pass. */
@Timeout(60)
class NamesTest {
    private static final Duration DEADLINE = Duration.ofSeconds(8);

    private final SocketNode node = new SocketNode();
    private final InetAddress live = InetAddress.getLoopbackAddress();
    private final Queue<AutoCloseable> opened = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<List<InetAddress>> silence = new CompletableFuture<>();
    private volatile HostResolver.Resolver resolver = host -> silence.join();
    private final HostResolver names = new HostResolver(host -> resolver.resolve(host));
    private int lastHost = 1;

    NamesTest() throws IOException {}

    @AfterEach
    void closeAll() throws Exception {
        silence.complete(List.of());
        node.close();
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void theOneLiveAddressOfANameIsFound() throws IOException {
        List<InetAddress> all = new ArrayList<>(List.of(live));
        for (int i = 0; i < 3; i++) {
            all.add(unused());
            all.add(answering(new byte[0]));
            all.add(answering("HTTP/1.1 400 Bad Request\r\n".getBytes(UTF_8)));
            all.add(answering(goodbye(Status.NOT_SENT, "starting")));
            all.add(answering(goodbye(Status.DENIED, "a stranger's node")));
        }
        resolver = host -> all;
        for (int i = 0; i < 4; i++) {
            assertThat(client(named("all")).call("value", "v", "set", 1L)).isEqualTo(1L);
        }
    }

    @Test
    void aClientThatKnowsItsClusterPassesOverAnothersNodes() throws IOException {
        resolver = host -> List.of(live);
        Muster client = client(named("all"));
        client.call("value", "v", "set", 1L);
        List<InetAddress> all = new ArrayList<>(List.of(live));
        for (int i = 0; i < 10; i++) {
            all.add(answering(NodeFrames.welcome("another", i, 0, List.of())));
        }
        resolver = host -> all;
        for (int i = 0; i < 3; i++) {
            node.dropConnections();
            assertThat(client.call("value", "v", "set", 2L)).isEqualTo(2L);
        }
    }

    @Test
    void aRefusalIsReportedThoughAnotherAddressIsSilent() throws IOException {
        List<InetAddress> all = List.of(answering(new byte[0]), unused(), answering(goodbye(Status.DENIED, "wrong")));
        resolver = host -> all;
        assertThatThrownBy(() -> client(named("all")).call("value", "v", "set", 1L))
                .isInstanceOfSatisfying(
                        DidNotHappenException.class, e -> assertThat(e.status()).isEqualTo(Status.DENIED));
    }

    @Test
    void aNameThatMovesOnFromASilentAddressIsFollowed() throws IOException {
        InetAddress frozen = answering(new byte[0]);
        resolver = host -> {
            resolver = later -> List.of(live);
            return List.of(frozen);
        };
        assertThat(client(named("moving")).call("value", "v", "set", 1L)).isEqualTo(1L);
    }

    @Test
    void anAddressBesideManySilentNamesIsUsed() {
        List<String> given = new ArrayList<>(List.of(node.address()));
        IntStream.range(0, 10).forEach(i -> given.add(named("silent-" + i)));
        assertThat(client(given.toArray(String[]::new)).call("value", "v", "set", 1L))
                .isEqualTo(1L);
    }

    @Test
    void theLastAddressesServeWhileTheNameServerIsSilentOrFails() throws IOException {
        resolver = host -> List.of(live);
        Muster client = client(named("once"));
        client.call("value", "v", "set", 1L);
        List<HostResolver.Resolver> faults = List.of(
                host -> {
                    throw new UnknownHostException(host);
                },
                host -> silence.join());
        for (HostResolver.Resolver fault : faults) {
            resolver = fault;
            node.dropConnections();
            assertThat(client.call("value", "v", "set", 2L)).isEqualTo(2L);
        }
    }

    @Test
    void aSlowNameServerIsWaitedForAndASilentOneIsNamed() {
        Muster client = client(named("slow"));
        assertThatThrownBy(() -> client.withDeadline(Duration.ofSeconds(1)).call("value", "v", "set", 1L))
                .hasMessageContaining("no answer from the name server");
        silence.complete(List.of(live));
        assertThat(client.call("value", "v", "set", 1L)).isEqualTo(1L);
    }

    private Muster client(String... addresses) {
        Muster client = Muster.builder()
                .addresses(List.of(addresses))
                .deadline(DEADLINE)
                .build(new SocketEnvironment(List.of(addresses), null, names));
        opened.add(client);
        return client;
    }

    private String named(String host) {
        return host + ".test:" + node.port();
    }

    private InetAddress unused() throws IOException {
        return InetAddress.getByName("127.0.0." + ++lastHost);
    }

    /** A server on the node's port at another address, which says this to everybody and then nothing more. */
    private InetAddress answering(byte[] answer) throws IOException {
        ServerSocket server = new ServerSocket(node.port(), 50, unused());
        opened.add(server);
        new Thread(() -> {
                    try {
                        while (true) {
                            Socket socket = server.accept();
                            opened.add(socket);
                            socket.getOutputStream().write(answer);
                        }
                    } catch (IOException closed) {
                        // The test is over.
                    }
                })
                .start();
        return server.getInetAddress();
    }

    private static byte[] goodbye(Status status, String reason) {
        ByteWriter out = new ByteWriter();
        int begun = Frames.begin(out, Frames.GOODBYE);
        out.raw(status.result(reason)).endSection(begun);
        return out.toArray();
    }
}
