package io.muster.client.engine;

import static io.muster.client.engine.Time.MILLIS;
import static io.muster.client.engine.Time.NEVER;
import static io.muster.client.engine.Time.SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.client.OutcomeUnknownException;
import io.muster.client.engine.Request.Kind;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import io.muster.protocol.eras.SeenEras;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client. Every request, tick and event of a link is a turn under this object's lock, which ends by sending what
 * can be sent. Futures are completed after the lock has been released. Only closing blocks.
 */
public final class Engine implements Request.Owner {
    /** Cluster time that is older than this is refreshed before it stamps a call. */
    private static final long STAMP_LIFE = 5 * SECONDS;

    /** A tick that is later than this means that the process was paused. */
    private static final long LATE = 50 * MILLIS;

    /** How often a result is fetched that the heap cannot hold, in case that is only for a moment. */
    private static final int FETCHES = 3;

    /** How long a client that closes waits for its releases and receipts, whose loss only costs time and memory. */
    private static final long TIDYING_LIMIT = 1 * SECONDS;

    private static final Result CLOSED = new Result(Status.NOT_SENT, null, "the client is closed");
    private static final Result SPOILED = new Result(Status.NO_ANSWER, null, LentArrayChangedException.MESSAGE);
    private static final long UNKNOWN_NAMESPACE = -1;

    final Shortcuts shortcuts;
    final SeenEras seenEras = new SeenEras();

    private final Settings settings;
    private final Environment environment;
    private final Calls calls = new Calls();
    private final OpenRequests open;
    private final Leases leases;
    private final UnwantedItems unwanted = new UnwantedItems(calls);
    private final @Nullable NamedClient named;
    private final int clientNameBytes;
    private final Handlers handlers;
    private final Receipts receipts;
    private final ConnectionKeeper home;
    private final Renewal renewal;
    private final Heartbeats heartbeats;
    private final SpareConnection spare;
    private final TaskHistory taskHistory = new TaskHistory();

    private long namespace;
    private @Nullable Call namespaceLookup;
    private @Nullable Channel sendingOn;
    private @Nullable CompletableFuture<?> room;
    private @Nullable Result finalRefusal;

    /** False if it was refused before any caller had been left without an outcome. */
    private boolean mayBeInDoubt = true;

    private long closingSince;
    private long tickAt = NEVER;
    private @Nullable CompletableFuture<@Nullable MusterException> closed;
    private @Nullable MusterException leftOver;

    /** One turn's input. */
    interface Action {
        void run(long now);
    }

    public Engine(Settings settings, Environment environment) {
        this.settings = settings;
        this.environment = environment;
        open = new OpenRequests(settings.deadline());
        leases = new Leases(calls, environment);
        String name = settings.clientName();
        named = name == null ? null : new NamedClient(name, calls, open, environment.random());
        clientNameBytes = name == null ? 0 : name.getBytes(UTF_8).length;
        handlers = new Handlers(calls, open, leases, unwanted, named);
        receipts = new Receipts(calls, environment);
        Suspects suspects = environment.suspects();
        home = new ConnectionKeeper(this, settings, environment, suspects);
        shortcuts = new Shortcuts(this, settings, environment, calls, suspects);
        renewal = new Renewal(environment.random());
        heartbeats = new Heartbeats(environment);
        spare = new SpareConnection(settings, environment);
        Namespace given = settings.namespace();
        if (given != null) {
            namespace = given.generation();
        } else if (settings.namespaceName() != null) {
            namespace = UNKNOWN_NAMESPACE;
        } else {
            namespace = CallHeader.DEFAULT_NAMESPACE;
        }
    }

    /** Starts a request. If the queue is over its bound, returns something for the caller's thread to wait for. */
    public @Nullable CompletableFuture<?> submit(Request<?> request) {
        turn(now -> admit(request, false, now));
        return request.room == null ? null : CompletableFuture.anyOf(request.room, request);
    }

    /** For a caller that has only a few calls under way, and holds their bytes anyway, so the queue has no bound for it. */
    public void submitPaced(Request<?> request) {
        turn(now -> admit(request, true, now));
    }

    /** Fails the request as its deadline would, unless it already has an outcome. */
    public void giveUp(Request<?> request, String why) {
        turn(now -> open.giveUp(request, why, now));
    }

    @Override
    public boolean withdraw(Request<?> request) {
        boolean[] withdrawn = {false};
        turn(now -> withdrawn[0] = open.withdraw(request, now));
        return withdrawn[0];
    }

    /** Blocks while leases and items are being given back, and throws if an item is left over. A thread that may not, logs that. */
    public void close() {
        CompletableFuture<@Nullable MusterException> mine = new CompletableFuture<>();
        turn(now -> {
            if (finalRefusal == null && closed == null) {
                closed = mine;
                closingSince = now;
            } else if (closed == null) {
                mine.complete(null);
            } else {
                var unused = closed.thenRun(() -> mine.complete(null));
            }
        });
        if (!environment.mayBlock()) {
            var unused = mine.thenAccept(failure -> Optional.ofNullable(failure).ifPresent(environment::report));
            return;
        }
        MusterException failure = mine.join(); // An interrupt is what often brings a thread here.
        if (failure != null) {
            throw failure;
        }
    }

    /** Makes a request on a connection of its own, as this client may be closed. Waits for it if this thread may. */
    public void submitApart(Request<?> request) {
        CompletableFuture<?> ended = spare.submit(request);
        if (environment.mayBlock()) {
            ended.join();
        }
    }

    public SpareConnection spareConnection() {
        return spare;
    }

    public int clientNameBytes() {
        return clientNameBytes;
    }

    public Optional<String> clientName() {
        return Optional.ofNullable(settings.clientName());
    }

    /** A named client numbers no calls until the loop has ended. */
    public synchronized void beginTasks() {
        if (named != null) {
            named.beginTasks();
        }
    }

    /** The key, if any, stands for how the loop ended. */
    public synchronized void endTasks(Supplier<OptionalLong> key) {
        if (named != null) {
            named.endTasks(key.get());
        }
    }

    public TaskHistory taskHistory() {
        return taskHistory;
    }

    public Heartbeats heartbeats() {
        return heartbeats;
    }

    public synchronized long nonce() {
        return (long) environment.nonce() << Integer.SIZE | Integer.toUnsignedLong(environment.nonce());
    }

    @Override
    public void checkMayBlock() {
        if (!environment.mayBlock()) {
            throw new IllegalStateException("a blocking call on Muster's I/O thread would wait for itself: "
                    + "use the method's Async twin, or move the callback to another executor");
        }
    }

    public synchronized Optional<String> clusterId() {
        return Optional.ofNullable(home.clusterId());
    }

    public synchronized OptionalLong clusterTime() {
        Channel channel = home.current();
        return channel == null || channel.clusterTime == CallHeader.NO_TIME
                ? OptionalLong.empty()
                : OptionalLong.of(channel.clusterTime);
    }

    public synchronized Optional<String> node() {
        return Optional.ofNullable(home.current()).map(channel -> channel.address);
    }

    /** The default one, until a namespace's name has been looked up. */
    long knownNamespace() {
        return namespace == UNKNOWN_NAMESPACE ? CallHeader.DEFAULT_NAMESPACE : namespace;
    }

    void turn(Action action) {
        List<Request<?>> finished;
        CompletableFuture<?> freed = null;
        CompletableFuture<@Nullable MusterException> ended;
        synchronized (this) {
            long now = environment.nanoTime();
            action.run(now);
            if (finalRefusal == null && closed != null) {
                windDown(now);
            }
            if (finalRefusal == null && home.current() != null) {
                receipts.send(home.current().clusterTime, closed != null);
            }
            if (finalRefusal == null && closed != null && (calls.size() == 0 || now >= closingLimit())) {
                finishClosing(now);
            }
            if (finalRefusal == null) {
                advance(now);
            }
            ended = finalRefusal == null ? null : closed;
            finished = open.takeFinished();
            if (room != null && queuedBytes() <= settings.maxQueuedBytes()) {
                freed = room;
                room = null;
            }
        }
        if (freed != null) {
            freed.complete(null);
        }
        for (int i = 0; i < finished.size(); i++) {
            finished.get(i).deliver();
        }
        if (ended != null) {
            ended.complete(leftOver);
        }
    }

    /** The node is overloaded but getting through its calls, so only a deadline that the user chose may end this one's. */
    void heldInLine(long now) {
        if (settings.deadline() == null) {
            open.bePatientUntil(now + OpenRequests.USUAL_DEADLINE);
        }
    }

    void partReplied(long requestId, int place, Result result, long now) {
        Call call = calls.get(requestId);
        Result deciding = call != null && call.stage == Call.Stage.SENT && call.payload instanceof Chain chain
                ? chain.onPart(place, result)
                : null;
        if (deciding != null) {
            replied(requestId, deciding, now);
        }
    }

    void replied(long requestId, Result result, long now) {
        Call call = calls.get(requestId);
        if (call == null || call.stage != Call.Stage.SENT) {
            return;
        }
        if (result.status() == Status.PARKED) { // Its answer is still to come.
            return;
        }
        shortcuts.onReply(call, now);
        boolean mayFitLater = result.equals(Result.OVER_HEAP) && ++call.timesOverHeap % FETCHES != 0;
        if (mayFitLater || result.status().outcome() == Status.Outcome.SEND_AGAIN) {
            call.retry |= result.status() != Status.NOT_SENT;
            calls.sendAgainAfter(call, Time.backoff(++call.timesTurnedBack, environment.random()), now);
        } else if (!(result.isOk() && call.payload instanceof Chain chain && chain.advance(result.value()))) {
            receipts.answered(call, result.valueBytes());
            calls.answer(call, result, now);
        }
    }

    /** Ends the client before it has sent any of its user's calls. */
    void refuseAll(Status status, String message) {
        finalRefusal = new Result(status, null, message);
        mayBeInDoubt = named != null && named.isInDoubt();
        open.refuseAll(finalRefusal, environment.nanoTime());
        home.close();
        shortcuts.close(environment.nanoTime());
    }

    /** The client goes on, since its credentials may yet be replaced, but no call waits for that. */
    void onLockedOut(String why) {
        open.giveUpAll(open.all(), why, environment.nanoTime());
    }

    void onClusterGone(String why) {
        open.giveUpAll(open.all(), why, environment.nanoTime());
        refuseAll(Status.NO_NAMESPACE, why);
    }

    private long queuedBytes() {
        return calls.bytes() + (named == null ? 0 : named.queuedBytes());
    }

    /** Leaves only what gives something back, or is about to give a caller its item. */
    private void windDown(long now) {
        List<Request<?>> ended = open.all();
        ended.removeIf(request -> request.handler != null && request.handler.outlastsClose());
        open.giveUpAll(ended, "the client was closed", now);
        leases.releaseAll(now);
        calls.all().stream().filter(call -> !call.outlastsClose).forEach(calls::remove);
    }

    /** An item may be lost then, so that gets as long as any call. */
    private long closingLimit() {
        if (closed == null) {
            return NEVER;
        }
        boolean holdsItem = unwanted.isPuttingBack() || !open.isEmpty();
        return closingSince + Math.max(TIDYING_LIMIT, holdsItem ? open.defaultDeadline : 0);
    }

    private void finishClosing(long now) {
        finalRefusal = CLOSED;
        open.giveUpAll(open.all(), "the client was closed", now);
        leftOver = unwanted.failure(home.describe());
        home.close();
        shortcuts.close(environment.nanoTime());
        environment.wakeAt(now, () -> {}); // In place of a later tick, which would keep this client in memory.
    }

    private void admit(Request<?> request, boolean paced, long now) {
        request.owner = this;
        if (finalRefusal != null || closed != null) {
            request.failure = refusalOf(request, Objects.requireNonNullElse(finalRefusal, CLOSED));
        }
        if (request.failure != null) {
            open.fail(request, request.failure);
            return;
        }
        if (namespace == UNKNOWN_NAMESPACE && namespaceLookup == null) {
            namespaceLookup = lookUpNamespace();
        }
        long before = queuedBytes();
        handlers.begin(request, now);
        if (paced || request.handler == null || queuedBytes() <= settings.maxQueuedBytes()) {
            return;
        }
        if (environment.mayBlock()) {
            room = room == null ? new CompletableFuture<>() : room;
            request.room = room;
        } else if (before / 2 > settings.maxQueuedBytes()) { // Threads that can wait keep the first half full.
            open.giveUp(request, before + " bytes of calls are unanswered, and this thread cannot wait for room", now);
        }
    }

    /** What a request to a client that has ended is told. It may be the repeat of a call that did happen. */
    private MusterException refusalOf(Request<?> request, Result why) {
        return mayBeInDoubt && named != null && named.isInDoubt() && request.kind != Kind.READY
                ? new OutcomeUnknownException(
                        why.status(), why.message() + ", and an earlier copy of this call may have got through")
                : new DidNotHappenException(why.status(), why.message());
    }

    private Call lookUpNamespace() {
        Call call = Call.unrecorded(
                SingleOperation.of("$namespaces", "all", "resolve", settings.namespaceName()),
                (result, now) -> foundNamespace(result));
        call.goesFirst = true;
        calls.add(call);
        return call;
    }

    private void foundNamespace(Result result) {
        if (result.value() instanceof Long generation) {
            namespace = generation;
        } else if (result.status() == Status.OK) {
            refuseAll(Status.NO_NAMESPACE, "there is no namespace called " + settings.namespaceName());
        } else {
            refuseAll(result.status(), result.message());
        }
    }

    private void tick(long now) {
        if (now < tickAt || finalRefusal != null) {
            return;
        }
        home.tick(now - tickAt > LATE, now);
        shortcuts.tick(now);
        tickAt = NEVER;
        if (now >= open.due()) {
            open.expire("the deadline passed (" + home.describe() + ")", now);
        }
        calls.tick(now);
        leases.tick(now);
    }

    private void advance(long now) {
        long due = home.maintain(calls.needHome(), now);
        Channel channel = home.current();
        if (channel != sendingOn) {
            sendingOn = channel;
            calls.sendAllAgain();
        }
        if (channel != null && channel.id != null) {
            sendQueued(channel, channel.id, now);
            Call bulk = calls.nextBulk();
            if (bulk == null) {
                channel.giveUpRoom();
            } else {
                channel.askForRoom(bulk.mostFrameBytes());
            }
        }
        due = Math.min(Math.min(due, closingLimit()), Math.min(home.silenceDue(), calls.due()));
        due = Math.min(Math.min(due, shortcuts.due()), Math.min(open.due(), leases.due()));
        if (due < tickAt) {
            tickAt = due;
            environment.wakeAt(due, () -> turn(this::tick));
        }
    }

    private void sendQueued(Channel channel, GeneratedId id, long now) {
        for (Call call; !channel.isCongested() && (call = calls.nextToSend(channel.hasRoomForBulk())) != null; ) {
            if (namespace == UNKNOWN_NAMESPACE && call != namespaceLookup) {
                return;
            }
            if (call.sendsNothing()) {
                calls.answer(call, new Result(Status.OK, null, ""), now);
            } else if (call.clusterId != null && !call.clusterId.equals(home.clusterId())) {
                String message = "the namespace is in cluster " + call.clusterId + ", not " + home.clusterId();
                calls.answer(call, new Result(Status.NO_NAMESPACE, null, message), now);
            } else if (!call.isOutsideNamespace() && home.proof.isAwaited()) {
                return;
            } else if (!call.isOutsideNamespace() && home.proof.refusal() != null) {
                calls.answer(call, home.proof.refusal(), now);
            } else if (call.payload.isSpoiled()) {
                calls.answer(call, SPOILED, now);
            } else if (call.needsStamp() && channel.clusterTimeAge(now) > STAMP_LIFE) {
                // Sent into a connection that died meanwhile, a stale stamp could never be replaced.
                home.ping(channel, now);
                return;
            } else {
                send(call, channel, id, now);
            }
        }
    }

    private void send(Call call, Channel channel, GeneratedId id, long now) {
        if (call.needsStamp()) {
            call.stamp(id, channel.clusterTime, environment);
            if (renewal.isDue(id, now)) {
                home.renew(channel, now);
            }
        }
        if (call == calls.nextBulk()) {
            channel.giveUpRoom();
        }
        Channel way = shortcuts.choose(call, channel, now);
        calls.sent(call);
        try {
            way.send(call.frame(namespace, now), calls.size() == 1);
        } catch (LentArrayChangedException e) {
            calls.answer(call, SPOILED, now);
        }
    }
}
