package io.muster.simulation.programs;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.engine.Environment;
import io.muster.client.engine.Link;
import io.muster.node.relay.NumberClaims;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.GroupStates;
import io.muster.state.api.GroupState;
import io.muster.state.apply.Fences;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Real clients and real groups on simulated time, with nothing between them but delays and the faults that a test asks
 * for. It is quick enough to kill a program at every one of its calls.
 */
final class DirectCluster implements Replies {
    private static final long MILLIS = 1_000_000;
    private static final int GROUPS = 4;
    private static final int SLOTS_PER_GROUP = Slots.COUNT / GROUPS;
    private static final long LONGEST_RUN_MILLIS = 600_000;

    private final RandomGenerator random;
    private final int longestDelayMillis;
    private final List<GroupState> groups = new ArrayList<>();
    private final Map<Long, Consumer<byte[]>> unanswered = new HashMap<>();
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private long now;
    private long groupMillis;
    private long numbers;

    int fencesLifted;

    private record Event(long at, long order, Runnable action) {}

    private record Chained(CallView call, boolean besideNext) {}

    DirectCluster(long seed, int longestDelayMillis) {
        random = new SplittableRandom(seed);
        this.longestDelayMillis = longestDelayMillis;
        GroupStates states = new GroupStates(BuiltInTypes.all(), GroupStates.DEFAULT_FORGET_AFTER_MILLIS);
        for (int start = 0; start < Slots.COUNT; start += SLOTS_PER_GROUP) {
            groups.add(states.empty(start, start + SLOTS_PER_GROUP));
        }
        tick();
    }

    ClientProcess start(@Nullable String clientName) {
        return new ClientProcess(clientName);
    }

    void applyUnder(LogRules rules) {
        groups.forEach(group -> group.allow(Room.UNLIMITED.under(rules)));
    }

    void after(long millis, Runnable action) {
        events.add(new Event(now + millis * MILLIS, ++numbers, action));
    }

    void runUntil(BooleanSupplier goal) {
        for (long limit = now + LONGEST_RUN_MILLIS * MILLIS; !goal.getAsBoolean(); ) {
            if (now > limit) {
                throw new AssertionError("the program is stuck");
            }
            Event event = events.remove();
            now = Math.max(now, event.at);
            event.action.run();
        }
    }

    void runFor(long millis) {
        CompletableFuture<Boolean> over = new CompletableFuture<>();
        after(millis, () -> over.complete(true));
        runUntil(over::isDone);
    }

    <T> T resultOf(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }

    @Override
    public void send(int origin, long tag, byte[] result) {
        Consumer<byte[]> answer = unanswered.remove(tag);
        if (answer != null) {
            after(0, () -> answer.accept(result));
        }
    }

    @Override
    public void send(int origin, long tag, long value) {
        send(origin, tag, Values.result(value));
    }

    private void tick() {
        long millis = now / MILLIS;
        groups.forEach(group -> group.advance(millis - groupMillis, millis, this));
        groupMillis = millis;
        after(5, this::tick);
    }

    private void apply(CallView call, Consumer<byte[]> answer) {
        Envelope envelope = new Envelope(call, 0, ++numbers);
        unanswered.put(envelope.tag(), answer);
        groups.get(Slots.of(call) / SLOTS_PER_GROUP).apply(envelope, false, this);
    }

    private void claimAndApply(CallView call, Consumer<byte[]> answer) {
        if (!NumberClaims.areNeededFor(call)) {
            apply(call, answer);
            return;
        }
        ByteWriter claim = NumberClaims.claimOf(call);
        apply(new CallView().wrap(claim.toArray(), 0, claim.size()), result -> {
            byte[] refusal = NumberClaims.refusalOf(call, result);
            if (refusal == null) {
                apply(call, answer);
            } else {
                answer.accept(refusal);
            }
        });
    }

    private void applyUnclaimed(CallView call, Consumer<byte[]> answer) {
        if (call.place() == 0) {
            apply(call, answer);
        } else {
            answer.accept(Status.ELSEWHERE.result(Long.toUnsignedString(call.place())));
        }
    }

    /** One client's process. */
    final class ClientProcess implements Environment {
        final Muster muster;
        final List<MusterException> leftByClose = new ArrayList<>();

        /** Told of each call as it reaches its group. */
        Runnable onCall = () -> {};

        /** The calls that are refused as a node refuses large ones, without a look at their records. */
        Predicate<CallView> findsNoRoom = _ -> false;

        /** The steps that are answered as those of release 0.3.0 are when there is no room for their claims. */
        Predicate<CallView> goesUnclaimed = _ -> false;

        /** The calls that are kept from their groups for as long as this holds. */
        Predicate<CallView> isDelayed = _ -> false;

        private final List<Connection> connections = new ArrayList<>();
        private boolean alive = true;

        ClientProcess(@Nullable String clientName) {
            Muster.Builder builder = Muster.builder().addresses("node:1").pinned();
            muster = (clientName == null ? builder : builder.clientName(clientName)).build(this);
        }

        void kill() {
            alive = false;
        }

        boolean isAlive() {
            return alive;
        }

        boolean isConnected() {
            return connections.stream().anyMatch(connection -> connection.open);
        }

        /** The calls that are on their way still arrive. */
        void breakConnection() {
            for (Connection connection : List.copyOf(connections)) {
                if (connection.open) {
                    connection.open = false;
                    connection.listener.closed("connection reset");
                }
            }
        }

        @Override
        public long nanoTime() {
            return now;
        }

        @Override
        public long wallClockMillis() {
            return now / MILLIS;
        }

        @Override
        public int nonce() {
            return random.nextInt();
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public Link open(String address, Link.Listener listener) {
            connections.add(new Connection(this, listener));
            return connections.getLast();
        }

        @Override
        public void wakeAt(long nanos, Runnable tick) {
            events.add(new Event(nanos, ++numbers, () -> {
                if (alive) {
                    tick.run();
                }
            }));
        }

        @Override
        public void report(MusterException failure) {
            leftByClose.add(failure);
        }
    }

    private final class Connection implements Link {
        final ClientProcess process;
        final Listener listener;
        boolean open = true;

        Connection(ClientProcess process, Listener listener) {
            this.process = process;
            this.listener = listener;
        }

        @Override
        public boolean send(byte[] frame, boolean alone) {
            ByteReader in = new ByteReader(frame, Integer.BYTES, frame.length - Integer.BYTES);
            switch (in.u8()) {
                case Frames.HELLO ->
                    deliver(
                            Frames.WELCOME,
                            out -> out.varint(Frames.VERSION)
                                    .text("direct")
                                    .i64(++numbers)
                                    .i64(0)
                                    .varint(groupMillis)
                                    .varint(0));
                case Frames.ERAS_WANTED -> {}
                case Frames.ADDRESSES -> deliver(Frames.ADDRESSES, out -> out.varint(0));
                case Frames.PING ->
                    deliver(Frames.PONG, out -> out.varint(groupMillis).bool(false));
                case Frames.CALL -> run(in.varint(), List.of(new Chained(read(in, in.remaining()), false)));
                case Frames.CHAIN -> {
                    long requestId = in.varint();
                    List<Chained> links = new ArrayList<>();
                    while (in.hasMore()) {
                        int length = in.i32();
                        links.add(new Chained(read(in, length & ~Frames.BESIDE_NEXT), length < 0));
                    }
                    run(requestId, links);
                }
                default -> throw new AssertionError("an unexpected frame");
            }
            return true;
        }

        @Override
        public void close() {
            open = false;
        }

        private static CallView read(ByteReader in, int length) {
            return new CallView().wrap(in.raw(length), 0, length);
        }

        /** Runs the calls that are side by side at the head, and then the rest if those succeed. */
        private void run(long requestId, List<Chained> links) {
            int width = 1 + (int) links.stream().takeWhile(Chained::besideNext).count();
            int[] succeeded = {0};
            for (int i = 0; i < width; i++) {
                int place = i;
                pass(links.get(i).call, result -> {
                    deliver(
                            width == 1 ? Frames.REPLY : Frames.PART,
                            out -> out.varint(requestId)
                                    .varint(width == 1 ? groupMillis : place)
                                    .raw(result));
                    if (result[0] == Status.OK.code() && ++succeeded[0] == width && width < links.size()) {
                        run(requestId, links.subList(width, links.size()));
                    }
                });
            }
        }

        private void pass(CallView call, Consumer<byte[]> answer) {
            after(random.nextInt(longestDelayMillis + 1), () -> {
                if (process.isDelayed.test(call)) {
                    if (process.alive) {
                        after(1, () -> pass(call, answer));
                    }
                } else if (process.goesUnclaimed.test(call)) {
                    applyUnclaimed(call, answer);
                } else if (process.findsNoRoom.test(call)) {
                    answer.accept(Status.NO_ROOM.result("there is no room"));
                } else {
                    claimAndApply(call, result -> relay(call, result, answer));
                    process.onCall.run();
                }
            });
        }

        /** As a node does, it sends a call again until that has a result, and lifts the fence that it meets. */
        private void relay(CallView call, byte[] result, Consumer<byte[]> answer) {
            Status status = Status.of(result[0]);
            if (status == Status.FENCED && open) {
                long ballot = Long.parseLong(new String(result, 1, result.length - 1, StandardCharsets.UTF_8));
                lift(Slots.ofName("$checkpoint/" + call.client()), call, ballot, lifted -> {
                    if (lifted[0] == Status.OK.code()) {
                        fencesLifted++;
                        lift(Slots.of(call), call, ballot, _ -> pass(call, answer));
                    } else {
                        answer.accept(lifted);
                    }
                });
            } else if (status.outcome() != Status.Outcome.SEND_AGAIN) {
                answer.accept(result);
            } else if (open && process.alive) {
                after(500, () -> pass(call, answer));
            }
        }

        private void lift(int slot, CallView call, long ballot, Consumer<byte[]> answer) {
            ByteWriter out = new ByteWriter();
            CallHeader.unrecorded(out, CallHeader.LOGGED, call.namespace());
            Operation.begin(out, Operation.RANGE_TYPE, Integer.toString(slot), Fences.LIFT_METHOD);
            List.of(call.client().toString(), call.floor(), ballot).forEach(argument -> Values.write(out, argument));
            apply(new CallView().wrap(out.toArray(), 0, out.size()), answer);
        }

        private void deliver(int type, Consumer<ByteWriter> body) {
            ByteWriter out = new ByteWriter();
            int begun = Frames.begin(out, type);
            body.accept(out);
            out.endSection(begun);
            after(1, () -> {
                if (open && process.alive) {
                    listener.received(out.array(), 0, out.size());
                }
            });
        }
    }
}
