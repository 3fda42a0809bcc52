package io.muster.node.pile;

import io.muster.node.env.Lane;
import io.muster.node.env.NodeClock;
import io.muster.node.link.Junctions;
import io.muster.node.link.Peers;
import io.muster.node.link.Way;
import io.muster.node.wire.PullMessage;
import io.muster.node.wire.PullMessage.Verb;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Requests between nodes whose answers may be large and slow. The asker checks now and then, and asks
 * again only on proof that the request or its answer was lost, or when a way that seems broken has been given up. Any thread may ask
 * or answer. Handlers and callbacks run on the node thread, which owns the rest.
 */
public final class Pulls {
    /** A longer answer would not fit in a packet, and is declined. */
    public static final int MOST_ANSWER_BYTES = 127 << 20;

    private static final long CHECK_EVERY_MILLIS = 200;
    private static final long SILENCE_MILLIS = 2000;

    /** A node whose link has closed is probably dead. This is time enough to find a way round, if it is not. */
    private static final long SILENCE_AFTER_CLOSING_MILLIS = 450;

    /** A lane that passes nothing is usually found faulty much sooner. This lets the longest answer cross 10 Mbit/s. */
    private static final long MOST_CARRYING_MILLIS = 120_000;

    private static final long LONG_CARRYING_MILLIS = 10_000;

    /** Time for the requests to come. */
    private static final long LEAST_YIELDING_MILLIS = 20;

    private static final long MOST_YIELDING_MILLIS = 1000;
    private static final int MOST_TRIES = 3;
    private static final List<Service> SERVICES = List.of(Service.values());

    /** What is asked for. The order is part of the protocol between nodes. */
    public enum Service {
        /** The sum of what some other nodes answer. */
        ROW_SUM,
        /** Totals of merges or contributions that the node has offered. */
        TOTALS,
        /** A large result that many calls share. */
        SHARED_RESULT,
        /** The envelope of a bulk call that one of the node's relays has offered. */
        CALL,
        /** The slots of a home's sums for a wave of tasks. */
        WAVE_SLOTS,
        /** One slot's part of those sums. */
        WAVE_PARTS,
        /** The receipts for one slot of a wave, once the node has gathered and staged it. */
        WAVE_GATHERING,
        /** Nothing, once a home has noted the eras and entries in which its wave was applied. */
        WAVE_SOURCES,
        /** Whether a batch of tasks that is short of room is the first of those that wait to be staged. */
        ROOM_QUEUE
    }

    /** Serves one kind of request. It may get a request again whose answer was lost. */
    public interface Server {
        /** It must answer once, at any time and from any thread. Null says that it does not have what is asked for. */
        void serve(int from, byte[] request, Consumer<@Nullable Payload> answer);
    }

    private final int self;
    private final NodeClock clock;
    private final Executor nodeThread;
    private final Peers peers;
    private final Junctions junctions;
    private final IntUnaryOperator primaryOfSlot;
    private final long mostBacklogBytes;
    private final Map<Service, Server> servers = new EnumMap<>(Service.class);
    private final Map<Long, Asking> asking = new LinkedHashMap<>();

    /** The requests that have yet to be answered, and the way back for each. */
    private final Map<Asker, Way> serving = new HashMap<>();

    private final List<Ready> ready = new ArrayList<>();
    private final List<YieldingTask> yielding = new ArrayList<>();
    private long lastId;

    private record Asker(int node, long id) {}

    private record YieldingTask(IntList askers, long since, Runnable task) {}

    private record Ready(Asker asker, Payload answer) {}

    private static final class Asking {
        final int node;
        final Payload request;
        final Consumer<@Nullable Payload> then;
        long id;
        Way way = Way.DIRECT;
        int tries;
        long checkAt;

        /** Since when the node has owed an answer to a check, or 0. */
        long silentSince;

        boolean linkHasClosed;

        /** When a link first closed, if the node has not been heard since, or 0. Another way that is closed too earns it no more time. */
        long firstClosedAt;

        /** When the data lane first said that the request is no longer being served, or 0. */
        long answeredAt;

        boolean bulkLaneIsEmpty;

        Asking(int node, Payload request, Consumer<@Nullable Payload> then) {
            this.node = node;
            this.request = request;
            this.then = then;
        }
    }

    /** The first id must be random, or an answer to an earlier run of this node could be taken for one to this. */
    public Pulls(
            int self,
            NodeClock clock,
            Executor nodeThread,
            Peers peers,
            Junctions junctions,
            IntUnaryOperator primaryOfSlot,
            long mostBacklogBytes,
            long firstId) {
        this.self = self;
        this.clock = clock;
        this.nodeThread = nodeThread;
        this.peers = peers;
        this.junctions = junctions;
        this.primaryOfSlot = primaryOfSlot;
        this.mostBacklogBytes = mostBacklogBytes;
        lastId = firstId;
    }

    public int self() {
        return self;
    }

    /** Call it while the node is being built. */
    public void serve(Service service, Server server) {
        servers.put(service, server);
    }

    /** Exactly one of the two runs. It fails if the node declines or falls silent. */
    public void ask(int node, Service service, byte[] request, Consumer<Payload> answered, Runnable failed) {
        nodeThread.execute(() -> begin(node, service, request, answered, failed));
    }

    /** Asks the node that is thought to lead the slot's group, or fails if none is. */
    public void askPrimary(int slot, Service service, byte[] request, Consumer<Payload> answered, Runnable failed) {
        nodeThread.execute(() -> begin(primaryOfSlot.applyAsInt(slot), service, request, answered, failed));
    }

    public void receive(int from, Way way, PullMessage message) {
        Asker asker = new Asker(from, message.id());
        switch (message.verb()) {
            case ASK -> onAsked(asker, way.reversed(), message.body().reader());
            case CHECK -> onChecked(asker, way.reversed());
            default -> {
                Asking pull = asking.get(message.id());
                if (pull != null && pull.node == from) {
                    onHeard(pull, message);
                }
            }
        }
    }

    /**
     * On the node thread. The task runs once the links to these peers have passed on their answers, or after a second.
     * Whatever it sends would otherwise take most of their bandwidth.
     */
    public void afterAnswersTo(IntCollection askers, Runnable task) {
        yielding.add(new YieldingTask(new IntArrayList(askers), clock.now(), task));
    }

    /** Sends the answers that the links have room for. */
    public void turn() {
        if (!ready.isEmpty()) {
            ready.removeIf(this::trySend);
        }
    }

    public void tick() {
        yielding.removeIf(this::tryRun);
        suspect(pull -> junctions.isLost(pull.way.firstHopTo(pull.node)));
        for (Asking pull : List.copyOf(asking.values())) {
            long limit = pull.linkHasClosed ? SILENCE_AFTER_CLOSING_MILLIS : SILENCE_MILLIS;
            if (pull.silentSince != 0 && clock.now() - pull.silentSince >= peers.patience(limit)) {
                end(pull, null);
            } else if (clock.now() >= pull.checkAt) {
                review(pull);
            }
        }
    }

    public void onLinkClosed(int peer) {
        suspect(pull -> pull.way.firstHopTo(pull.node) == peer);
    }

    /** A junction has no link to the node. */
    public void onLinkClosedAt(int junction, int node) {
        suspect(pull -> pull.node == node && pull.way.reversed().first() == junction);
    }

    private void suspect(Predicate<Asking> hasLostLink) {
        for (Asking pull : List.copyOf(asking.values())) {
            if (!pull.linkHasClosed && hasLostLink.test(pull)) {
                pull.linkHasClosed = true;
                pull.firstClosedAt = pull.firstClosedAt == 0 ? clock.now() : pull.firstClosedAt;
                pull.silentSince = pull.firstClosedAt;
                junctions.doubt(pull.node);
                check(pull);
            }
        }
    }

    private void begin(int node, Service service, byte[] request, Consumer<Payload> answered, Runnable failed) {
        Consumer<@Nullable Payload> then = answer -> {
            if (answer == null) {
                failed.run();
            } else {
                answered.accept(answer);
            }
        };
        if (node < 0) {
            failed.run();
        } else if (node == self) {
            handOver(self, service, request, then);
        } else {
            ByteWriter body = new ByteWriter().varint(SERVICES.indexOf(service)).raw(request);
            send(new Asking(node, body.takePayload(), then));
        }
    }

    private void send(Asking pull) {
        if (++pull.tries > MOST_TRIES) {
            end(pull, null);
            return;
        }
        asking.remove(pull.id, pull);
        pull.id = ++lastId;
        pull.way = junctions.wayTo(pull.node);
        pull.checkAt = clock.now() + peers.patience(CHECK_EVERY_MILLIS);
        pull.silentSince = pull.answeredAt = 0;
        pull.linkHasClosed = pull.bulkLaneIsEmpty = false;
        asking.put(pull.id, pull);
        junctions.sendPull(pull.node, pull.way, new PullMessage(Verb.ASK, pull.id, false, pull.request));
    }

    private void review(Asking pull) {
        long carriedMillis = pull.answeredAt == 0 ? 0 : clock.now() - pull.answeredAt;
        boolean isFaulty = carriedMillis > 0 && peers.health().isFaulty(pull.way.firstHopTo(pull.node));
        long silentMillis = pull.silentSince == 0 ? 0 : clock.now() - pull.silentSince;
        // Ways change often on full links, where a second answer would only add to the delay.
        boolean seemsBroken = isFaulty
                || pull.linkHasClosed
                || silentMillis >= peers.patience(SILENCE_MILLIS / 2)
                || carriedMillis >= LONG_CARRYING_MILLIS;
        if (seemsBroken && !pull.way.equals(junctions.wayTo(pull.node))) {
            send(pull);
        } else if (carriedMillis >= (isFaulty ? SILENCE_MILLIS : MOST_CARRYING_MILLIS)) {
            end(pull, null);
        } else {
            if (seemsBroken || silentMillis >= 2 * peers.patience(CHECK_EVERY_MILLIS)) {
                junctions.doubt(pull.node);
            }
            check(pull);
        }
    }

    /** It takes the request's way and lane, so that it cannot overtake it. */
    private void check(Asking pull) {
        pull.silentSince = pull.silentSince == 0 ? clock.now() : pull.silentSince;
        pull.checkAt = clock.now() + peers.patience(CHECK_EVERY_MILLIS);
        junctions.sendPull(pull.node, pull.way, new PullMessage(Verb.CHECK, pull.id));
    }

    private void onHeard(Asking pull, PullMessage message) {
        pull.silentSince = pull.firstClosedAt = 0;
        pull.linkHasClosed = false;
        switch (message.verb()) {
            case ANSWER -> end(pull, message.body());
            case DECLINED -> end(pull, null);
            case NOT_SERVING -> {
                pull.bulkLaneIsEmpty |= message.isBulk();
                pull.answeredAt = pull.answeredAt == 0 && !message.isBulk() ? clock.now() : pull.answeredAt;
                if (pull.bulkLaneIsEmpty && pull.answeredAt != 0) {
                    send(pull);
                }
            }
            default -> {}
        }
    }

    private void end(Asking pull, @Nullable Payload answer) {
        asking.remove(pull.id, pull);
        pull.then.accept(answer);
    }

    private void onAsked(Asker asker, Way back, ByteReader body) {
        Service service = SERVICES.get(body.upTo(SERVICES.size() - 1));
        if (serving.putIfAbsent(asker, back) != null) {
            return;
        }
        handOver(asker.node, service, body.raw(body.remaining()), answer -> {
            if (answer != null && answer.length() <= MOST_ANSWER_BYTES) {
                ready.add(new Ready(asker, answer));
            } else {
                serving.remove(asker);
                junctions.sendPull(asker.node, back, new PullMessage(Verb.DECLINED, asker.id));
            }
        });
    }

    private void handOver(int from, Service service, byte[] request, Consumer<@Nullable Payload> then) {
        Server server = servers.get(service);
        if (server == null) {
            then.accept(null);
        } else {
            server.serve(from, request, answer -> nodeThread.execute(() -> then.accept(answer)));
        }
    }

    private void onChecked(Asker asker, Way back) {
        if (serving.containsKey(asker)) {
            junctions.sendPull(asker.node, back, new PullMessage(Verb.SERVING, asker.id));
        } else {
            junctions.sendPull(asker.node, back, new PullMessage(Verb.NOT_SERVING, asker.id));
            junctions.sendPull(asker.node, back, new PullMessage(Verb.NOT_SERVING, asker.id, true, Payload.EMPTY));
        }
    }

    private boolean tryRun(YieldingTask next) {
        long waited = clock.now() - next.since;
        boolean isSending = !ready.isEmpty()
                || next.askers.intStream().anyMatch(asker -> Payload.isBulk(peers.backlogBytes(asker)));
        if (waited < (isSending ? MOST_YIELDING_MILLIS : LEAST_YIELDING_MILLIS)) {
            return false;
        }
        next.task.run();
        return true;
    }

    private boolean trySend(Ready next) {
        Asker asker = next.asker;
        Way back = serving.getOrDefault(asker, Way.DIRECT);
        int bytes = next.answer.length();
        if (Payload.isBulk(bytes)
                && (peers.backlogBytes(back.firstHopTo(asker.node)) > mostBacklogBytes || !peers.hasRoomFor(bytes))) {
            return false;
        }
        serving.remove(asker);
        boolean isBulk = peers.laneFor(bytes) == Lane.BULK;
        junctions.sendPull(asker.node, back, new PullMessage(Verb.ANSWER, asker.id, isBulk, next.answer));
        return true;
    }
}
