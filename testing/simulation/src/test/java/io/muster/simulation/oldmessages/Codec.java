package io.muster.simulation.oldmessages;

import io.muster.node.compat.upgrade.UpgradeMessage;
import io.muster.node.link.ForwardingHeader;
import io.muster.node.link.Leadership;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.VersionStatus;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.PullMessage;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GossipMessage;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.protocol.RecordCodec;
import io.muster.replication.MessageCodec;
import io.muster.replication.RaftMessage;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;

/** How this build reads and writes one part of a message. Some of those parts are private to their packages. */
record Codec<T>(Class<T> type, Function<ByteReader, T> reader, BiConsumer<T, ByteWriter> writer) {
    static final Codec<RaftMessage> RAFT =
            new Codec<>(RaftMessage.class, MessageCodec::read, (message, out) -> MessageCodec.write(out, message));
    static final Codec<CallSection> CALLS = new Codec<>(
            CallSection.class,
            CallSection::read,
            (calls, out) ->
                    calls.writeAddress(out).varint(calls.length()).raw(calls.bytes(), calls.offset(), calls.length()));
    static final Codec<PullMessage> PULL = new Codec<>(PullMessage.class, PullMessage::read, (pull, out) -> {
        pull.writeHead(out);
        out.blob(pull.body().toArray());
    });
    static final Codec<GossipMessage> GOSSIP = new Codec<>(
            GossipMessage.class, in -> GossipMessage.decode(in.blob()), (gossip, out) -> out.blob(gossip.encode()));
    static final Codec<Leadership> LEADERSHIP = new Codec<>(Leadership.class, Leadership::read, Leadership::write);
    static final Codec<UpgradeMessage> UPGRADE =
            new Codec<>(UpgradeMessage.class, UpgradeMessage::read, UpgradeMessage::write);
    static final Codec<ForwardingHeader> FORWARDING = withOwnMethods(ForwardingHeader.class);
    static final Codec<?> WATERMARK = withOwnMethods(named("identity.Watermark"));
    static final Codec<?> TESTIMONY = withOwnMethods(named("outlier.Testimony"));
    static final Codec<?> HANDSHAKE = withRecordCodec(named("identity.Handshake"));

    /** What a node of release 0.7.0 says after the part that was recorded. It has no later component. */
    private static final byte[] VERSIONS =
            new RecordCodec<>(VersionStatus.class).encode(new VersionStatus("0.7.0", 7, true, 7, 0));

    /** The previous release stops reading after the versions. */
    static final Codec<NodeStatus> STATUS = new Codec<>(
            NodeStatus.class,
            in -> NodeStatus.decode(
                    new ByteWriter().raw(in.raw(in.remaining())).raw(VERSIONS).toArray()),
            (status, out) -> {
                byte[] all = status.encode();
                byte[] versions = new RecordCodec<>(VersionStatus.class).encode(status.versions());
                String bytes = new String(all, StandardCharsets.ISO_8859_1);
                out.raw(all, 0, bytes.lastIndexOf(new String(versions, StandardCharsets.ISO_8859_1)));
            });

    static final Codec<ClusterMap> MAP = whole(ClusterMap.class);
    static final Codec<?> FOUNDING = whole(named("identity.FoundingStatement"));

    void write(Object value, ByteWriter out) {
        writer.accept(type.cast(value), out);
    }

    private static Class<?> named(String name) {
        return Failable.get(() -> Class.forName("io.muster.node." + name));
    }

    private static <T> Codec<T> withOwnMethods(Class<T> type) {
        return new Codec<>(
                type,
                in -> type.cast(callStatic(type, "read", in)),
                (value, out) -> Failable.run(() -> MethodUtils.invokeMethod(value, true, "write", out)));
    }

    private static <T> Codec<T> withRecordCodec(Class<T> type) {
        var codec = (RecordCodec<?>) Failable.get(() -> FieldUtils.readStaticField(type, "CODEC", true));
        return new Codec<>(
                type,
                in -> type.cast(codec.read(in)),
                (value, out) -> Failable.run(() -> MethodUtils.invokeMethod(value, true, "write", out)));
    }

    private static <T> Codec<T> whole(Class<T> type) {
        return new Codec<>(
                type,
                in -> type.cast(callStatic(
                        type, "decode", Payload.of(in.slice(in.remaining())).toArray())),
                (value, out) -> out.raw((byte[]) Failable.get(() -> MethodUtils.invokeMethod(value, true, "encode"))));
    }

    private static Object callStatic(Class<?> type, String name, Object argument) {
        return Failable.get(() -> {
            Method method = type.getDeclaredMethod(name, argument.getClass());
            method.setAccessible(true);
            return method.invoke(null, argument);
        });
    }
}
