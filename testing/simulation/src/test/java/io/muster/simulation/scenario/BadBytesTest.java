package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.muster.client.engine.calls.Operations;
import io.muster.node.relay.Connection;
import io.muster.node.relay.Relay;
import io.muster.node.relay.Role;
import io.muster.node.relay.Session;
import io.muster.placement.directory.Joining;
import io.muster.placement.map.Member;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import io.muster.simulation.kernel.Dice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages real frames and packets and feeds them to whole nodes. -Drounds=N makes it last longer. */
class BadBytesTest extends Story {
    private static final int ROUNDS = Integer.getInteger("rounds", 20);

    private static final byte[] HELLO = new ByteWriter()
            .u8(Frames.HELLO)
            .i32(Frames.MAGIC)
            .varint(Frames.VERSION)
            .text("")
            .toArray();

    private static final List<List<Object>> OPERATIONS = List.of(
            List.of("counter", "c", "add", 1),
            List.of("counter", "c", "claim", 2, 100),
            List.of("map", "m", "merge", "k", new long[] {1, 300, -5}),
            List.of("map", "m", "merge-all", Map.of("s", new SparseLongs(9, new int[] {2}, new long[] {7}))),
            List.of("map", "m", "put", "p", List.of(1.5, Map.of("x", "y"))),
            List.of("map", "m", "page", "k", 5),
            List.of("barrier", "b", "await", 3, "party", 0),
            List.of("allreduce", "r", "reduce", 2, 0, 0, "sum", new double[] {0.5, -3}),
            List.of("tasks", "t", "claim", 8, 1, true, 0, "worker", 1000, 1, false, new long[] {3}),
            List.of("tasks", "t", "finish", 8, 1, 3, List.of(Operations.encode("map", "m", "merge", "k", new long[] {
                1, 2
            }))),
            List.of("tasks", "t", "part", 8, 1, 0, 0, List.of(Operations.encode("counter", "c", "add", 1))),
            List.of("tasks", "t", "finish", 8, 1, 4, 9, new long[] {50, 50}, false),
            List.of("tasks", "t", "hold", 8, 1, 3, "worker", 1000, new long[] {50, 50}),
            List.of("latch", "l", "init", 2),
            List.of("queue", "q", "take"),
            List.of("semaphore", "s", "acquire", 1, 50),
            List.of("value", "v", "delete"),
            List.of("$namespaces", "all", "create", "n", 100),
            List.of("$namespaces", "all", "drop", "n"),
            List.of("$range", "0", "list", 0, 0, 10),
            List.of("$node", "any", "status"),
            List.of("$node", "any", "backup-open", 5),
            List.of("$node", "self", "trust-disk", List.of(0, 2)),
            List.of(
                    Joining.TYPE,
                    Joining.NAME,
                    Joining.METHOD,
                    Joining.arguments(Member.of(0, "machine-0:7400", "", "", "zone", ""))
                            .getFirst()));

    private final Set<Status> statuses = EnumSet.noneOf(Status.class);
    private final RunningNode node = b.running();
    private final Relay relay = node.node().newRelay(node::execute);

    @ParameterizedTest
    @EnumSource(names = {"CLIENT", "OPERATOR"})
    void noFrameFromAClientHaltsANode(Role.Rank rank) {
        Role role = new Role(rank, null, () -> false);
        Dice dice = new Dice(rank.name().hashCode());
        for (int round = 0; round < 10 * ROUNDS; round++) {
            for (int i = 0; i < 50; i++) {
                Session session = relay.open(new Recorder(), _ -> role);
                receive(session, i == 0 ? damage(HELLO, dice) : HELLO);
                receive(session, damage(frame(call(dice)), dice));
                if (i % 5 == 0) {
                    receive(session, damage(frame(List.of(call(dice), call(dice), call(dice))), dice));
                }
                world.after(50 * MILLISECOND, session::closed);
            }
            runRelay(10);
        }

        assertThat(statuses).contains(Status.OK, Status.MALFORMED, Status.BAD_ARGUMENT, Status.DENIED);
        assertThat(world.tally().of("node started")).isEqualTo(3);
        assertReturns(clientOnlyOf(a).call(ADD), 1);
        cluster.compareReplicas();
    }

    /** Promises are kept only among peers that tell the truth. */
    @Override
    void everyPromiseWasKept() {}

    @Test
    void aFirstAttemptStampedInTheFutureIsTurnedBack() {
        Session session = relay.open(new Recorder(), _ -> Role.CLIENT);
        ByteWriter frame = new ByteWriter().u8(Frames.CALL).varint(1);
        CallHeader.generated(frame, 0, 0, CallHeader.NO_WAIT_LIMIT, 1, 2, 1, 1, 3_600_000);
        Operation.begin(frame, "counter", "c", "get");
        receive(session, HELLO);
        receive(session, frame.toArray());
        runRelay(100);

        assertThat(statuses).containsExactly(Status.NOT_SENT);
    }

    @ParameterizedTest
    @ValueSource(ints = {CallHeader.NAMED_V1, 32})
    void aHeaderOfAnEarlierVersionIsRefused(int flags) {
        Session session = relay.open(new Recorder(), _ -> Role.CLIENT);
        ByteWriter call = new ByteWriter()
                .u8(flags)
                .varint(0)
                .varint(0)
                .text("ada")
                .varint(1)
                .varint(0);
        if (flags != CallHeader.NAMED_V1) {
            call.varint(1).varint(1).varint(0);
        }
        Operation.begin(call, "counter", "c", "get");
        receive(session, HELLO);
        receive(session, frame(call.toArray()));
        runRelay(100);

        assertThat(statuses).containsExactly(Status.MALFORMED);
    }

    @Test
    void malformedCallsFromAPeerDoNotPoisonTheLog() {
        add(1);
        // Cluster time, no upgrade and epochs, then three bytes that claim to be writes for the group.
        byte[] packet = new ByteWriter()
                .varint(0)
                .u8(0)
                .i64(1)
                .i64(0)
                .varint(0)
                .raw(new byte[] {1, GROUP, 0, 0, 3, -1, -1, -1})
                .toArray();
        a.running().execute(() -> a.running().node().receive(b.id(), b.address(), packet));
        long applied = replicaOn(a).appliedIndex();
        within(SECOND, () -> replicaOn(c).appliedIndex() > applied);

        cluster.members().forEach(this::restart);
        assertReturns(send(ADD), 2);
    }

    static IntStream seeds() {
        return IntStream.range(0, ROUNDS);
    }

    /** Peers are trusted not to lie, so a damaged packet that still makes sense may break a stated invariant. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aDamagedPacketIsRefusedOrStopsAtAStatedInvariant(int seed) {
        List<Packet> seen = overhear();
        Dice dice = new Dice(seed);

        Throwable halt = catchThrowable(() -> {
            for (int i = 0; i < 300; i++) {
                Packet packet = dice.pick(seen);
                RunningNode to = packet.to().running();
                to.execute(() ->
                        to.node().receive(packet.from().id(), packet.from().address(), damage(packet.bytes(), dice)));
                world.runFor(MILLISECOND);
            }
        });

        if (halt != null) {
            assertThat(halt)
                    .isInstanceOf(AssertionError.class)
                    .hasMessageMatching("broken invariant.*|.* logged different bytes .*");
        }
    }

    /** Traffic of every topic: calls, an election, a refill, audits and gossip. */
    private List<Packet> overhear() {
        List<Packet> seen = new ArrayList<>();
        var tap = network.drop(packet -> packet.bytes() != null && !seen.add(packet));
        c.crash();
        add(40);
        wipe(c);
        c.start();
        untilHealthy();
        world.runFor(SECOND);
        tap.heal();
        return seen;
    }

    private void runRelay(int millis) {
        for (int i = 0; i < millis; i++) {
            relay.turn();
            world.runFor(MILLISECOND);
        }
    }

    private static void receive(Session session, byte[] frame) {
        session.receive(frame, 0, frame.length);
    }

    private static byte[] frame(byte[] call) {
        return new ByteWriter().u8(Frames.CALL).varint(1).raw(call).toArray();
    }

    private static byte[] frame(List<byte[]> chain) {
        ByteWriter out = new ByteWriter().u8(Frames.CHAIN).varint(2);
        chain.forEach(call -> out.i32(call.length).raw(call));
        return out.toArray();
    }

    private byte[] call(Dice dice) {
        ByteWriter out = new ByteWriter();
        int kind = dice.nextInt(4);
        long stamp = world.now() / MILLISECOND;
        int flags = dice.oneOf(0, 0, CallHeader.RETRY, CallHeader.LOGGED);
        long limit = dice.oneOf(-1, 0, 20);
        byte[] client = ("w" + dice.nextInt(1000)).getBytes(StandardCharsets.UTF_8);
        switch (kind) {
            case CallHeader.GENERATED -> CallHeader.generated(out, flags, 0, limit, 1, dice.nextLong(), 5, 3, stamp);
            case CallHeader.NAMED -> CallHeader.named(out, flags, 0, limit, client, dice.nextInt(1000), 0);
            case CallHeader.STEP -> CallHeader.step(out, flags, 0, limit, client, client);
            default -> CallHeader.unrecorded(out, flags, 0);
        }
        List<Object> operation = dice.pick(OPERATIONS);
        Operation.begin(out, (String) operation.get(0), (String) operation.get(1), (String) operation.get(2));
        operation.stream().skip(3).forEach(argument -> Values.write(out, argument));
        return out.toArray();
    }

    private static byte[] damage(byte[] whole, Dice dice) {
        int at = dice.nextInt(whole.length);
        ByteWriter out = new ByteWriter().raw(whole, 0, at);
        switch (dice.nextInt(5)) {
            case 0 -> {
                return Arrays.copyOf(whole, Math.max(2, at));
            }
            case 1 -> out.u8(whole[at] ^ 1 << dice.nextInt(Byte.SIZE));
            case 2 -> out.u8(dice.nextInt(256));
            case 3 -> out.varint(dice.pick(List.of(-1L, Long.MAX_VALUE, 1L << 31, (1L << 31) - 1, 1L << 20)));
            default -> out.u8(whole[at]).u8(dice.nextInt(256));
        }
        return out.raw(whole, at + 1, whole.length - at - 1).toArray();
    }

    /** Notes the status of each reply. */
    private final class Recorder implements Connection {
        @Override
        public void send(byte[] frames, int length) {
            for (ByteReader in = new ByteReader(frames, 0, length); in.hasMore(); ) {
                ByteReader frame = new ByteReader(in.raw(in.i32()));
                if (frame.u8() == Frames.REPLY) {
                    frame.varint(); // The request id.
                    frame.varint(); // The cluster time.
                    statuses.add(Status.of(frame.u8()));
                }
            }
        }

        @Override
        public void close() {}
    }
}
