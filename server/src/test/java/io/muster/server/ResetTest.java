package io.muster.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.server.net.Transport;
import io.muster.server.peer.PeerNetwork.Bounds;
import io.netty.channel.DefaultChannelPipeline;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ResetTest {
    @Test
    void aPeerThatDiesRightAfterItsHelloIsClosedQuietly() throws Exception {
        // Netty logs here, as these tests have no SLF4J provider.
        Logger netty = Logger.getLogger(DefaultChannelPipeline.class.getName());
        List<String> logged = new CopyOnWriteArrayList<>();
        netty.setFilter(entry -> !logged.add(entry.getMessage()));
        try (Endpoint ada = new Endpoint("test", 0, new Bounds(1 << 20, 60_000), Transport.best())) {
            ByteWriter hello = new ByteWriter();
            int begun = Frames.begin(hello, Frames.PEER_HELLO);
            hello.i32(Frames.MAGIC).varint(1).text("test").varint(1).varint(0).varint(0);
            hello.text(Endpoint.freeAddress().toString()).endSection(begun);
            for (int i = 0; i < 300; i++) {
                try (Socket peer = new Socket(ada.address.host(), ada.address.port())) {
                    peer.setSoLinger(true, 0);
                    peer.getOutputStream().write(hello.toArray());
                }
                do {
                    Thread.sleep(1);
                } while (ada.acceptedConnections() > 0);
            }
        } finally {
            netty.setFilter(null);
        }
        assertThat(logged).isEmpty();
    }
}
