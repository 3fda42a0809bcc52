package io.muster.client;

import static io.muster.client.ScriptedCluster.failureOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Link;
import io.muster.client.engine.calls.Suspects;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.protocol.Values;
import io.muster.protocol.eras.EraQuestion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Nodes on simulated time. They welcome clients and answer pings by themselves, and the test answers the calls. */
final class ScriptedCluster implements Environment {
    private static final long MILLIS = 1_000_000;

    final List<Connection> connections = new ArrayList<>();
    final List<MusterException> reported = new ArrayList<>();
    final Set<String> silent = new HashSet<>();
    final Set<String> strangers = new HashSet<>();
    final List<EraQuestion> eraQuestions = new ArrayList<>();
    final Set<String> down = new HashSet<>();
    final Map<String, byte[]> greetings = new HashMap<>();
    List<String> listed = List.of("a:1", "b:1", "c:1");

    /** Welcomes that are given in turn, as through a load balancer. */
    List<byte[]> backends = List.of();

    IntSupplier nonces = new SplittableRandom(2)::nextInt;
    long answerDelayMillis;
    long wallClockOffsetMillis;
    boolean mayBlock;
    boolean hasRoom = true;
    boolean lineMoves;

    /** Whether the nodes tell every named client by themselves that it is its name's first run. */
    boolean grantsFirstTurns = true;

    private final Queue<Received> received = new ArrayDeque<>();
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final RandomGenerator random = new SplittableRandom(1);
    private final Suspects suspects = new Suspects();
    private long now;
    private long order;
    private int greetedByBackends;

    private record Event(long at, long order, Runnable action) {}

    /** A call that reached a node. */
    record Received(Connection connection, SeenCall call) {
        void answer(Object value) {
            connection.deliver(NodeFrames.reply(call, connection.clusterTime(), Values.result(value)));
        }

        void refuse(Status status) {
            refuse(status, "scripted");
        }

        void refuse(Status status, String message) {
            connection.deliver(NodeFrames.reply(call, connection.clusterTime(), status.result(message)));
        }
    }

    final class Connection implements Link {
        final String address;
        final Listener listener;
        boolean closed;
        boolean congested;
        boolean dropped;
        int pings;
        int roomWanted;

        Connection(String address, Listener listener) {
            this.address = address;
            this.listener = listener;
        }

        @Override
        public boolean send(byte[] frame, boolean alone) {
            ByteReader in = new ByteReader(frame);
            assertThat(in.i32()).isEqualTo(in.remaining());
            switch (in.u8()) {
                case Frames.HELLO -> answerLater(greetings.getOrDefault(address, balanced()));
                case Frames.ERAS_WANTED -> {}
                case Frames.ECHO -> answerLater(frame);
                case Frames.ERA_QUESTION -> {
                    in.varint();
                    eraQuestions.add(EraQuestion.read(in));
                }
                case Frames.ADDRESSES -> answerLater(NodeFrames.strangers(in, strangers));
                case Frames.PING -> {
                    pings++;
                    answerLater(NodeFrames.pong(clusterTime(), lineMoves));
                }
                case Frames.ROOM_WANTED -> {
                    roomWanted++;
                    if (hasRoom) {
                        answerLater(NodeFrames.room());
                    }
                }
                case Frames.CHAIN -> SeenCall.readChain(in).forEach(call -> received.add(new Received(this, call)));
                default -> receive(new Received(this, SeenCall.read(in)));
            }
            return !congested;
        }

        @Override
        public void close() {
            closed = true;
        }

        private void receive(Received next) {
            CallView call = next.call().view();
            String method = call.method().toString();
            if (grantsFirstTurns && TurnCalls.include(call) && method.equals(TurnCalls.BEGIN)) {
                answerLater(NodeFrames.reply(next.call(), clusterTime(), Values.result(1)));
            } else {
                received.add(next);
            }
        }

        void deliver(byte[] bytes) {
            listener.received(bytes, 0, bytes.length);
        }

        void breakOff() {
            listener.closed("connection reset");
        }

        long clusterTime() {
            return millis();
        }

        private byte[] balanced() {
            return backends.isEmpty() ? welcome() : backends.get(greetedByBackends++ % backends.size());
        }

        private byte[] welcome() {
            return NodeFrames.welcome("home", connections.size(), clusterTime(), listed);
        }

        private void answerLater(byte[] frame) {
            wakeAt(now + answerDelayMillis * MILLIS, () -> {
                if (down.contains(address)) {
                    listener.closed("Connection refused");
                } else if (!silent.contains(address) && !dropped) {
                    deliver(frame);
                }
            });
        }
    }

    static MusterException failureOf(CompletableFuture<?> future) {
        assertThat(future).isCompletedExceptionally();
        return (MusterException) future.handle((value, failure) -> failure).join();
    }

    static void assertDidNotHappen(CompletableFuture<?> future, Status status) {
        assertThat(failureOf(future))
                .isInstanceOf(DidNotHappenException.class)
                .returns(status, MusterException::status);
    }

    static void assertUnknown(CompletableFuture<?> future, Status status) {
        assertThat(failureOf(future))
                .isInstanceOf(OutcomeUnknownException.class)
                .returns(status, MusterException::status);
    }

    static Muster.Builder threeNodes() {
        return Muster.builder().addresses("a:1,b:1,c:1");
    }

    long millis() {
        return now / MILLIS;
    }

    void run(long millis) {
        long until = now + millis * MILLIS;
        while (!events.isEmpty() && events.peek().at() <= until) {
            Event event = events.remove();
            now = Math.max(now, event.at());
            event.action().run();
        }
        now = until;
    }

    /** Time passes while nothing runs. */
    void freeze(long millis) {
        now += millis * MILLIS;
    }

    /** The next call to have reached a node by now. */
    Received next() {
        run(0);
        assertThat(received).as("calls sent").isNotEmpty();
        return received.remove();
    }

    List<Received> takeAll() {
        run(0);
        List<Received> all = List.copyOf(received);
        received.clear();
        return all;
    }

    void assertNothingSent() {
        run(0);
        assertThat(received).isEmpty();
    }

    @Override
    public long nanoTime() {
        return now;
    }

    @Override
    public long wallClockMillis() {
        return millis() + wallClockOffsetMillis;
    }

    @Override
    public int nonce() {
        return nonces.getAsInt();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Link open(String address, Link.Listener listener) {
        Connection connection = new Connection(address, listener);
        connections.add(connection);
        return connection;
    }

    @Override
    public void runAfter(long nanos, Runnable action) {
        wakeAt(now + nanos, action);
    }

    @Override
    public void wakeAt(long nanos, Runnable tick) {
        events.add(new Event(nanos, order++, tick));
    }

    @Override
    public void report(MusterException failure) {
        reported.add(failure);
    }

    @Override
    public boolean mayBlock() {
        return mayBlock;
    }

    @Override
    public Suspects suspects() {
        return suspects;
    }
}
