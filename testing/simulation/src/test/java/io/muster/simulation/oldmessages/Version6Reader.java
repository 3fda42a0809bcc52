package io.muster.simulation.oldmessages;

import io.muster.node.flow.RoomReport;
import io.muster.node.link.Topic;
import io.muster.node.wire.PullMessage;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Payload;
import io.muster.protocol.eras.EraRange;
import io.muster.replication.RaftMessage;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Reads one message as version 6 lays it out, and writes it again. What has a codec goes through this build's, so a change of
 * that shows in the bytes or the fields. The rest is spelled out here, since nodes read and write it in the midst of their work.
 */
final class Version6Reader {
    static final Map<String, Codec<?>> ANSWERS =
            Map.of("status", Codec.STATUS, "map", Codec.MAP, "founding", Codec.FOUNDING);

    private static final int SETTLED = 0;
    private static final int REQUEST_FOR_DIGEST = 2;

    private final ByteReader in;
    private final ByteWriter out = new ByteWriter();
    private final List<String> fields = new ArrayList<>();
    private String kind = "";

    private Version6Reader(ByteReader in) {
        this.in = in;
    }

    /** The packet is of a node that has no upgrade on trial. */
    static List<Message> messagesOf(byte[] packet) {
        ByteReader in = new ByteReader(packet);
        new Version6Reader(in).header();
        List<Message> messages = new ArrayList<>();
        while (in.hasMore()) {
            messages.add(new Version6Reader(in).message().finish());
        }
        return messages;
    }

    /** The bytes must hold one message or answer of that kind, and nothing more. */
    static Message read(String kind, byte[] bytes) {
        Version6Reader reader = new Version6Reader(new ByteReader(bytes));
        String name = kind.split("/", -1)[0];
        if (ANSWERS.containsKey(name)) {
            reader.kind = name;
            reader.part(ANSWERS.get(name));
        } else {
            reader.message();
        }
        if (reader.in.hasMore()) {
            throw new MalformedException(reader.in.remaining() + " bytes of " + kind + " are left");
        }
        return reader.finish();
    }

    private Message finish() {
        return new Message(kind, HexFormat.of().formatHex(out.toArray()), fields);
    }

    private void header() {
        varint("clusterTime");
        if (in.u8() != SETTLED) {
            throw new MalformedException("the sender is not settled");
        }
        i64("senderNonce");
        i64("receiverNonce");
        varint("writesAndFlags");
    }

    private Version6Reader message() {
        Topic topic = Topic.read(in);
        out.u8(topic.code());
        kind = topic.name();
        body(topic);
        return this;
    }

    private void body(Topic topic) {
        switch (topic) {
            case REPLICATION -> replication();
            case CALLS -> kind += "/" + part(Codec.CALLS).kind();
            case REPLIES -> {
                varint("relay");
                blob("replies");
            }
            case WHO_LEADS -> varint("group");
            case LEADERSHIP -> {
                varint("group");
                part(Codec.LEADERSHIP);
            }
            case SNAPSHOT_CHUNK -> snapshotChunk();
            case SNAPSHOT_ACK -> {
                varint("group");
                i64("transfer");
                varint("chunks");
            }
            case DIGEST -> digest();
            case HOUSEKEEPING -> part(Codec.GOSSIP);
            case VIA -> via();
            case SHARED_REPLIES -> sharedReplies();
            case PROBE, ECHO -> {
                varint("sentAt");
                bool("flag");
            }
            case LINK_CLOSED -> varint("node");
            case HANDSHAKE -> part(Codec.HANDSHAKE);
            case WATERMARKS -> watermarks();
            case PULL -> {
                PullMessage pull = part(Codec.PULL);
                kind += "/" + pull.verb();
            }
            case UPGRADE -> part(Codec.UPGRADE);
            case PULSE -> pulse();
            case PULSE_ECHO -> pulseEcho();
            case UPLOADS -> {
                varint("from");
                varint("to");
            }
            case TESTIMONY -> part(Codec.TESTIMONY);
            default -> throw new MalformedException("version 6 has no topic " + topic);
        }
    }

    private void replication() {
        varint("group");
        RaftMessage message = part(Codec.RAFT);
        RoomReport report = RoomReport.readAfter(message, in);
        if (report != null) {
            report.write(out);
            Fields.add("report", report, fields);
        }
    }

    private void via() {
        body(part(Codec.FORWARDING).topic());
        kind = Topic.VIA.name();
    }

    private void snapshotChunk() {
        varint("group");
        varint("term");
        i64("transfer");
        varint("stateBytes");
        varint("number");
        varint("chunkBytes");
        blob("slice");
    }

    private void digest() {
        varint("group");
        if (varint("kind") != REQUEST_FOR_DIGEST) {
            varint("index");
            i64("finding");
        }
    }

    private void sharedReplies() {
        varint("relay");
        i64("id");
        if (bool("hasRange")) {
            EraRange range = EraRange.read(in);
            range.write(out);
            Fields.add("range", range, fields);
        }
        varint("index");
        blob("carried");
        varint("holder");
        varint("length");
        blob("tags");
    }

    private void watermarks() {
        for (long nodes = varint("nodes"); nodes > 0; nodes--) {
            varint("node");
            for (long marks = varint("marks"); marks > 0; marks--) {
                part(Codec.WATERMARK);
            }
            varint("trustedIn");
        }
    }

    private void pulse() {
        if (bool("isOnControlLane")) {
            i64("time");
            bool("isFit");
            bool("accuses");
        } else {
            bool("isOnBulkLane");
            i64("time");
            bool("isMutual");
        }
        blob("padding");
    }

    private void pulseEcho() {
        bool("isBare");
        i64("time");
        bool("isFit");
        for (String lane : List.of("data", "bulk")) {
            i64(lane + "Pulse");
            varint(lane + "Arrivals");
        }
    }

    private <T> T part(Codec<T> codec) {
        T value = codec.reader().apply(in);
        codec.write(value, out);
        if (codec.type().isSealed()) {
            kind += "/" + value.getClass().getSimpleName();
        }
        Fields.add("", value, fields);
        return value;
    }

    private long varint(String name) {
        long value = in.varint();
        out.varint(value);
        Fields.add(name, value, fields);
        return value;
    }

    private void i64(String name) {
        long value = in.i64();
        out.i64(value);
        Fields.add(name, value, fields);
    }

    private boolean bool(String name) {
        boolean value = in.bool();
        out.bool(value);
        Fields.add(name, value, fields);
        return value;
    }

    private void blob(String name) {
        byte[] value = in.blob();
        out.blob(value);
        Fields.add(name, Payload.of(value), fields);
    }
}
