package io.muster.client.engine;

import static io.muster.client.engine.calls.Time.MILLIS;
import static io.muster.client.engine.calls.Time.NEVER;
import static io.muster.client.engine.calls.Time.SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.CallOptions;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.EncodedOperation;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.ReceivedItems;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Request.Kind;
import io.muster.client.engine.calls.Result;
import io.muster.client.engine.leases.LeaseHolder;
import io.muster.client.engine.leases.LeaseName;
import io.muster.client.engine.leases.OwedCalls;
import io.muster.client.engine.leases.OwnLeases;
import io.muster.client.engine.named.NamedClient;
import io.muster.client.engine.transport.Channel;
import io.muster.client.engine.transport.ClientEvents;
import io.muster.client.engine.transport.ClientTransport;
import io.muster.client.engine.transport.LearnedCluster;
import io.muster.client.engine.transport.Settings;
import io.muster.protocol.CallHeader;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.eras.SeenEras;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client. Every request, tick and event of a link is handled under this object's lock, and ends by sending what
 * can be sent. Futures are completed after the lock has been released. Only closing blocks.
 */
public final class Engine implements Request.Owner, SpareConnection.Carrier, Wills.Lifeline, ClientEvents {

    /** A tick that is later than this means that the process was paused. */
    private static final long LATE = 50 * MILLIS;

    /** A busy client moves a tick that it no longer needs by this much at least. To take it would cost far more. */
    private static final long LEAST_POSTPONEMENT = 100 * MILLIS;

    /** How long a client that closes waits for its receipts, whose loss only costs memory. */
    private static final long TIDYING_LIMIT = 1 * SECONDS;

    private static final Result CLOSED = new Result(Status.NOT_SENT, "the client is closed");

    private final Settings settings;
    private final long maxQueuedBytes;
    private final Environment environment;
    private final Calls calls = new Calls();
    private final OwedCalls owed = new OwedCalls(calls);
    private final OpenRequests open;

    private final @Nullable NamedClient named;
    private final int clientNameBytes;
    private final Handlers handlers;
    private final ClientTransport transport;
    private final Heartbeats heartbeats;
    private final SpareConnection spare;
    private final Wills wills;
    private final TaskHistory taskHistory = new TaskHistory();
    private final long serial = ReceivedItems.nextSerial();

    private @Nullable Leasing leasing;
    private @Nullable CompletableFuture<?> room;
    private @Nullable Result finalRefusal;

    /** False if it was refused before any caller had been left without an outcome. */
    private boolean mayBeInDoubt = true;

    private long closingSince;
    private long tickAt = NEVER;
    private @Nullable CompletableFuture<@Nullable MusterException> closed;
    private @Nullable MusterException leftOver;

    public Engine(Settings settings, Environment environment) {
        this(settings, new LearnedCluster(settings), environment);
    }

    private Engine(Settings settings, LearnedCluster learned, Environment environment) {
        this.settings = settings;
        this.environment = environment;
        maxQueuedBytes = settings.maxQueuedBytes();
        open = new OpenRequests(calls, settings.deadline());
        String name = settings.clientName();
        SeenEras seenEras = new SeenEras();
        named = name == null ? null : new NamedClient(name, open, seenEras, environment);
        clientNameBytes = name == null ? 0 : name.getBytes(UTF_8).length;
        handlers = new Handlers(open, named, this::leasing);
        transport = new ClientTransport(settings, learned, environment, calls, seenEras, this);
        heartbeats = new Heartbeats(environment);
        spare = new SpareConnection(() -> new Engine(settings, learned, environment.another()));
        wills = new Wills(environment, () -> {
            Engine lifeline = new Engine(settings.withoutName(), learned, environment.another());
            lifeline.transport.linger(Wills.LINGER);
            return lifeline;
        });
    }

    /** Starts a request. If the queue is over its bound, returns something for the caller's thread to wait for. */
    public @Nullable CompletableFuture<?> submit(Request<?> request) {
        if (named != null) {
            request.askedBy = Thread.currentThread();
            request.holdsItemOf = ReceivedItems.queueHeldSince(serial);
        }
        handle(now -> admit(request, false, now));
        return request.room == null ? null : CompletableFuture.anyOf(request.room, request);
    }

    /** For a caller that has only a few calls under way, and holds their bytes anyway, so the queue has no bound for it. */
    @Override
    public void submitPaced(Request<?> request) {
        handle(now -> admit(request, true, now));
    }

    /** Fails the request as its deadline would, unless it already has an outcome. */
    public void giveUp(Request<?> request, String why) {
        handle(now -> open.giveUp(request, why, now));
    }

    @Override
    public boolean withdraw(Request<?> request) {
        boolean[] withdrawn = {false};
        handle(now -> withdrawn[0] = open.withdraw(request, now));
        return withdrawn[0];
    }

    @Override
    public synchronized void noteUnread(Request<?> request) {
        if (named != null) {
            named.noteUnread(request);
        }
    }

    @Override
    public synchronized boolean holds(String queue, long lease) {
        return leasing != null
                && leasing.leases.holds(new LeaseName(LeaseCalls.QUEUE, queue, lease), environment.nanoTime());
    }

    /** Blocks while leases and items are being given back, and throws if an item is left over. A thread that may not, logs that. */
    @Override
    public void close() {
        CompletableFuture<@Nullable MusterException> mine = beginClosing();
        if (!environment.mayBlock()) {
            var unused = mine.thenAccept(failure -> Optional.ofNullable(failure).ifPresent(environment::report));
            return;
        }
        MusterException failure = mine.join(); // An interrupt is what often brings a thread here.
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    public void closeWithoutWaiting() {
        var unused = beginClosing();
    }

    private CompletableFuture<@Nullable MusterException> beginClosing() {
        CompletableFuture<@Nullable MusterException> mine = new CompletableFuture<>();
        handle(now -> {
            if (finalRefusal == null && closed == null) {
                closed = mine;
                closingSince = now;
            } else if (closed == null) {
                mine.complete(null);
            } else {
                var unused = closed.thenRun(() -> mine.complete(null));
            }
        });
        return mine;
    }

    /**
     * Makes a request that may run twice on a connection of its own, as this client may be closed. Waits for it if this thread
     * may. If it gets no answer, this client insists on it.
     */
    public void submitApart(Request<?> request) {
        CompletableFuture<?> ended = spare.submit(request).thenRun(() -> {
            if (request.failure instanceof MusterException failure
                    && (failure instanceof OutcomeUnknownException || failure.status() == Status.NOT_SENT)) {
                handle(now -> insistOn(request.body.current(), failure));
            }
        });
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

    public long nanoTime() {
        return environment.nanoTime();
    }

    public LeaseHolder.Register wills() {
        return wills;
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

    public Optional<String> clusterId() {
        return transport.clusterId();
    }

    public synchronized OptionalLong clusterTime() {
        Channel channel = transport.current();
        return channel == null || channel.clusterTime == CallHeader.NO_TIME
                ? OptionalLong.empty()
                : OptionalLong.of(channel.clusterTime);
    }

    public synchronized Optional<String> node() {
        return Optional.ofNullable(transport.current()).map(channel -> channel.address);
    }

    @Override
    public void handle(LongConsumer event) {
        List<Request<?>> finished;
        CompletableFuture<?> freed = null;
        CompletableFuture<@Nullable MusterException> ended;
        synchronized (this) {
            long now = environment.nanoTime();
            event.accept(now);
            if (finalRefusal == null && closed != null) {
                windDown(now);
            }
            if (finalRefusal == null) {
                transport.addReceipts(closed != null);
            }
            if (finalRefusal == null && closed != null && (calls.size() == 0 || now >= closingLimit())) {
                finishClosing(now);
            }
            if (finalRefusal == null) {
                advance(now);
            }
            ended = finalRefusal == null ? null : closed;
            finished = open.takeFinished();
            if (room != null && queuedBytes() <= maxQueuedBytes) {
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

    private long queuedBytes() {
        return calls.bytes() + (named == null ? 0 : named.queuedBytes());
    }

    /** Leaves only what gives something back, or is about to give a caller its item. */
    private void windDown(long now) {
        open.giveUpAll(handler -> !handler.outlastsClose(), "the client was closed", now);
        if (leasing != null) {
            leasing.leases.letGoOfAll(now);
        }
        calls.all().stream().filter(call -> !call.outlastsClose).forEach(calls::remove);
    }

    /** An item or a long lease may be lost then, so that gets as long as any call. Any other lease ends within a term. */
    private long closingLimit() {
        if (closed == null) {
            return NEVER;
        }
        boolean holdsItem = open.size() > 0 || owed.isInsisting() || (leasing != null && leasing.isGivingBack());
        long ofUseFor = holdsItem ? NEVER : leasing != null ? OwnLeases.TERM : 0;
        return closingSince + Math.max(TIDYING_LIMIT, Math.min(ofUseFor, open.defaultDeadline));
    }

    private void finishClosing(long now) {
        finalRefusal = CLOSED;
        failAll("the client was closed");
        MusterException items = leasing == null ? null : leasing.leftOver(transport.describe());
        leftOver = items != null ? items : owed.failure(); // Items come first, since only the error holds them.
        transport.close(now);
        wills.close();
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
        transport.findNamespace();
        long before = queuedBytes();
        handlers.begin(request, now);
        if (paced || request.handler == null || queuedBytes() <= maxQueuedBytes) {
            return;
        }
        if (environment.mayBlock()) {
            room = room == null ? new CompletableFuture<>() : room;
            request.room = room;
        } else if (before / 2 > maxQueuedBytes) { // Threads that can wait keep the first half full.
            open.giveUp(request, before + " bytes of calls are unanswered, and this thread cannot wait for room", now);
        }
    }

    /** What a request to a client that has ended is told. It may be the repeat of a call that did happen. */
    private MusterException refusalOf(Request<?> request, Result why) {
        boolean followsDoubt = mayBeInDoubt && named != null && named.isInDoubt() && request.kind != Kind.READY;
        return followsDoubt || handlers.mayRepeatAnArrival(request)
                ? new OutcomeUnknownException(
                        why.status(), why.message() + ", and an earlier copy of this call may have got through")
                : new DidNotHappenException(why.status(), why.message());
    }

    private void tick(long now) {
        if (now < tickAt || finalRefusal != null) {
            return;
        }
        transport.tick(now - tickAt > LATE, now);
        tickAt = NEVER;
        if (now >= open.due()) {
            open.expire("the deadline passed (" + transport.describe() + ")", now);
        }
        if (leasing != null) {
            leasing.leases.tick(now);
        }
    }

    private void advance(long now) {
        long due = transport.advance(now);
        due = Math.min(
                Math.min(due, closingLimit()), Math.min(open.due(), leasing == null ? NEVER : leasing.leases.due()));
        if (due < tickAt || (calls.size() > 0 && due != NEVER && due - LEAST_POSTPONEMENT >= tickAt)) {
            tickAt = due;
            environment.wakeAt(due, () -> handle(this::tick));
        }
    }

    private void insistOn(EncodedOperation operation, MusterException whyUnanswered) {
        if (finalRefusal == null) {
            owed.insistOn(operation, operation.method + " '" + operation.object + "'");
        } else {
            environment.report(whyUnanswered);
        }
    }

    private Leasing leasing() {
        if (leasing == null) {
            var leases = new OwnLeases(calls, owed, environment, this::sendApart, wills, settings.clientName());
            leasing = new Leasing(open, leases, owed, named);
        }
        return leasing;
    }

    /** The spare connection has a lock of its own, so it is used once this one has been released. */
    private void sendApart(CallBody body, Duration deadline) {
        Request<Object> request =
                new Request<>(this, CallOptions.DEFAULTS.withDeadline(deadline), Kind.CHANGE, result -> result);
        request.body = body;
        environment.runAfter(0, () -> {
            var unused = spare.submit(request);
        });
    }

    @Override
    public void heldInLine(long now) {
        open.noteProgress(now);
    }

    @Override
    public void failAll(String why) {
        open.giveUpAll(handler -> true, why, environment.nanoTime());
    }

    @Override
    public void refuseAll(Status status, String message) {
        finalRefusal = new Result(status, message);
        mayBeInDoubt = named != null && named.isInDoubt();
        open.refuseAll(finalRefusal, environment.nanoTime());
        transport.close(environment.nanoTime());
        wills.close();
    }
}
