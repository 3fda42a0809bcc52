package io.muster.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.muster.protocol.ByteReader;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SocketWriterTest {
    private static final int RESULT_BYTES = 300_001;
    private static final int COPIES = 8;

    /** The socket takes only part of each reply, so the rest goes through the channel. */
    @Test
    @Timeout(60)
    void repeatedResultsArriveWholeFromFilesThatAreThenClosed() throws Exception {
        assumeTrue(Epoll.isAvailable());
        Transport transport = Transport.best();
        EventThread thread = new EventThread("writer", transport);
        thread.start();
        SocketWriter writer = new SocketWriter(thread);
        SocketChannel channel = transport.sockets().newChannel();
        channel.config().setSendBufferSize(64 << 10);
        byte[] results = new byte[2 * RESULT_BYTES];
        new SplittableRandom(1).nextBytes(results);

        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            thread.loop().register(channel).sync();
            channel.connect(listener.getLocalSocketAddress()).sync();
            Socket socket = Objects.requireNonNull(SocketWriter.bareSocket(channel));
            int sentFromFiles = 0;
            try (var client = listener.accept()) {
                for (int reply = 0; reply < 2 * COPIES; reply++) {
                    byte[] head = {(byte) reply, 1, 2};
                    int offset = reply / COPIES * RESULT_BYTES;
                    ByteReader result = new ByteReader(results, offset, RESULT_BYTES);
                    sentFromFiles += thread.loop()
                            .submit(() -> {
                                int written = writer.writeBare(socket, head, head.length, result);
                                writer.write(channel, head, head.length, result, written);
                                return written;
                            })
                            .get();

                    assertThat(client.getInputStream().readNBytes(head.length)).isEqualTo(head);
                    assertThat(client.getInputStream().readNBytes(RESULT_BYTES))
                            .isEqualTo(Arrays.copyOfRange(results, offset, offset + RESULT_BYTES));
                }
            }
            assertThat(sentFromFiles).isGreaterThan(10_000);
            while (hasOpenFile()) {
                Thread.sleep(50);
            }
        } finally {
            thread.stop();
        }
    }

    private static boolean hasOpenFile() throws IOException {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            return descriptors.anyMatch(descriptor -> {
                try {
                    return Files.readSymbolicLink(descriptor).toString().contains("muster-result");
                } catch (IOException _) {
                    return false; // It has just been closed.
                }
            });
        }
    }
}
