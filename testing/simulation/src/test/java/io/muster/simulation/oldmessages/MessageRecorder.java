package io.muster.simulation.oldmessages;

import io.muster.node.link.Topic;
import io.muster.protocol.ByteWriter;
import io.muster.simulation.cluster.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Writes the file that its argument names, for {@link OldMessagesTest}. Run it with the jars of the release to record on the class
 * path, and none of another.
 */
final class MessageRecorder {
    private static final int SEEDS = 30;
    private static final int VARIANTS = 6;
    private static final int MOST_OF_A_KIND = 8;
    private static final int MOST_BYTES = 400;

    private final List<Message> messages = new ArrayList<>();

    /** By kind, and then by their flags and constants. */
    private final Map<String, Map<String, Message>> seen = new LinkedHashMap<>();

    public static void main(String[] arguments) throws IOException {
        MessageRecorder recorder = new MessageRecorder();
        for (int seed = 1; seed <= SEEDS; seed++) {
            recorder.simulate(seed);
        }
        recorder.seen.values().forEach(ofKind -> recorder.messages.addAll(ofKind.values()));
        recorder.makeUp(Topic.HANDSHAKE, Codec.HANDSHAKE);
        recorder.makeUp(Topic.HOUSEKEEPING, Codec.GOSSIP);
        recorder.makeUp(Topic.TESTIMONY, Codec.TESTIMONY);
        recorder.makeUp(Topic.UPGRADE, Codec.UPGRADE);
        recorder.makeUp(Topic.PULL, Codec.PULL);
        recorder.makeUp("status", new byte[0], Codec.STATUS);
        recorder.makeUp("founding", new byte[0], Codec.FOUNDING);
        Message.writeAll(recorder.messages, Path.of(arguments[0]));
    }

    private void simulate(long seed) {
        Cluster cluster = Traffic.play(seed, packet -> {
            List<Message> inPacket = Version6Reader.messagesOf(packet);
            String rewritten = inPacket.stream().map(Message::hex).collect(Collectors.joining());
            if (!HexFormat.of().formatHex(packet).endsWith(rewritten)) {
                throw new IllegalStateException("the reader does not write what the release sent: " + inPacket);
            }
            inPacket.forEach(this::consider);
        });
        if (seed <= VARIANTS) {
            messages.add(Version6Reader.read("map", cluster.newestMap().encode()));
        }
    }

    private void consider(Message message) {
        Map<String, Message> ofKind = seen.computeIfAbsent(message.kind(), _ -> new LinkedHashMap<>());
        if (ofKind.size() < MOST_OF_A_KIND && message.hex().length() <= 2 * MOST_BYTES) {
            String shape = message.fields().stream()
                    .filter(field -> field.matches(".*=(true|false|[A-Z_]+)|kind=.*"))
                    .collect(Collectors.joining());
            ofKind.put(shape, Version6Reader.read(message.kind(), HexFormat.of().parseHex(message.hex())));
        }
    }

    private void makeUp(Topic topic, Codec<?> codec) {
        makeUp(topic.name(), new byte[] {(byte) topic.code()}, codec);
    }

    private void makeUp(String name, byte[] start, Codec<?> codec) {
        Class<?> type = codec.type();
        for (Class<?> kind : type.isSealed() ? Arrays.asList(type.getPermittedSubclasses()) : List.of(type)) {
            for (int variant = 0; variant < VARIANTS; variant++) {
                ByteWriter out = new ByteWriter().raw(start);
                codec.write(new Samples(variant).of(kind), out);
                messages.add(Version6Reader.read(name, out.toArray()));
            }
        }
    }
}
