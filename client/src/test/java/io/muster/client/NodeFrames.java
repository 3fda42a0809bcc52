package io.muster.client;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The frames that a node sends. */
public final class NodeFrames {
    private NodeFrames() {}

    public static byte[] welcome(String clusterId, long clientId, long clusterTime, List<String> others) {
        return frame(Frames.WELCOME, out -> {
            out.varint(Frames.VERSION)
                    .text(clusterId)
                    .i64(clientId)
                    .i64(0)
                    .varint(clusterTime)
                    .varint(others.size());
            others.forEach(out::text);
        });
    }

    /** From a node that says its own address. */
    static byte[] welcomeFrom(String sender, String clusterId, List<String> nodes) {
        return frame(Frames.WELCOME, out -> {
            byte[] usual = welcome(clusterId, sender.hashCode(), 0, nodes);
            out.raw(usual, Integer.BYTES + 1, usual.length - Integer.BYTES - 1).text(sender);
        });
    }

    static byte[] moveOn(List<String> nodes) {
        return frame(Frames.MOVE_ON, out -> nodes.forEach(out.varint(nodes.size())::text));
    }

    static byte[] reply(SeenCall call, long clusterTime, byte[] result) {
        return frame(
                Frames.REPLY,
                out -> out.varint(call.requestId()).varint(clusterTime).raw(result));
    }

    static byte[] part(SeenCall call, int place, byte[] result) {
        return frame(
                Frames.PART, out -> out.varint(call.requestId()).varint(place).raw(result));
    }

    static byte[] pong(long clusterTime, boolean inMovingLine) {
        return frame(Frames.PONG, out -> out.varint(clusterTime).bool(inMovingLine));
    }

    static byte[] strangers(ByteReader asked, Set<String> all) {
        List<String> found = Stream.generate(asked::text)
                .limit(asked.count())
                .filter(all::contains)
                .toList();
        return frame(Frames.ADDRESSES, out -> found.forEach(out.varint(found.size())::text));
    }

    static byte[] room() {
        return frame(Frames.ROOM, out -> {});
    }

    static byte[] goodbye(byte[] result) {
        return frame(Frames.GOODBYE, out -> out.raw(result));
    }

    static byte[] moveOn() {
        return frame(Frames.MOVE_ON, out -> {});
    }

    static byte[] frame(int type, Consumer<ByteWriter> body) {
        ByteWriter out = new ByteWriter();
        int begun = Frames.begin(out, type);
        body.accept(out);
        out.endSection(begun);
        return out.toArray();
    }
}
