package io.muster.server;

import io.muster.placement.map.ClusterMap;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.server.net.Address;
import io.muster.server.net.FrameReader;
import io.muster.server.peer.PeerHello;
import io.muster.server.peer.PeerNetwork;
import io.muster.server.peer.Prober;
import io.muster.server.security.Security;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Answers founders that ask how things stand. Any thread may use it. */
final class FounderResponder {
    static final byte[] QUESTION = frameOf(new byte[0]);

    private static final int MOST_CALLERS = 64;

    private final Security security;
    private final Map<Address, String> clustersOfCallers = new ConcurrentHashMap<>();
    private volatile byte @Nullable [] statement;

    FounderResponder(Security security) {
        this.security = security;
    }

    /** Leaves out refusals, and whatever else is no answer to {@link #QUESTION}. */
    static List<byte[]> statementsIn(List<byte[]> frames) {
        return frames.stream()
                .filter(frame -> frame[0] == Frames.FOUNDING)
                .map(frame -> Arrays.copyOfRange(frame, 1, frame.length))
                .toList();
    }

    void publish(byte[] latest) {
        statement = latest;
    }

    /** A node has greeted this one, which has no identity yet, as a member of its cluster. */
    void noteCaller(FrameReader caller, byte[] frame, int length) {
        if (security.isNode(caller.channel()) && clustersOfCallers.size() < MOST_CALLERS) {
            try {
                PeerHello hello = PeerHello.decode(frame, length);
                if (hello.to() != PeerNetwork.FORMER_NODE) {
                    clustersOfCallers.put(hello.address(), ClusterMap.nameIn(hello.clusterId()));
                }
            } catch (MalformedException _) {
                // A node of another version could not be joined.
            }
        }
    }

    List<Address> callersFrom(String clusterName) {
        return clustersOfCallers.keySet().stream()
                .filter(caller -> clusterName.equals(clustersOfCallers.get(caller)))
                .toList();
    }

    /** Asks at the address, and listens for an answer that only this responder can give. Founders take it for no statement. */
    boolean isReachedAt(Address address, Prober prober) {
        byte[] before = statement;
        byte[] echo = ("echo " + UUID.randomUUID()).getBytes(StandardCharsets.US_ASCII);
        statement = echo;
        try {
            return statementsIn(prober.probe(address, QUESTION).join()).stream()
                    .anyMatch(said -> Arrays.equals(said, echo));
        } finally {
            statement = before;
        }
    }

    void answer(FrameReader asker) {
        byte[] said = statement;
        if (!security.isNode(asker.channel())) {
            asker.refuse(Status.DENIED, "only a holder of the nodes' certificate may ask as a founder");
        } else if (said == null) {
            asker.refuse(Status.NOT_SENT, "this node has no cluster yet");
        } else {
            asker.channel().write(Unpooled.wrappedBuffer(frameOf(said)));
            asker.end();
        }
    }

    private static byte[] frameOf(byte[] body) {
        ByteWriter out = new ByteWriter();
        int begun = Frames.begin(out, Frames.FOUNDING);
        out.raw(body).endSection(begun);
        return out.toArray();
    }
}
