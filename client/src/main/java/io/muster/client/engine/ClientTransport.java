package io.muster.client.engine;

import static io.muster.client.engine.Time.SECONDS;

import io.muster.client.Namespace;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import io.muster.protocol.eras.SeenEras;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Sends a client's calls, again and again, until each has an answer. It knows nothing of the requests that they serve. */
final class ClientTransport implements ChannelOwner {
    /** Cluster time that is older than this is refreshed before it stamps a call. */
    private static final long STAMP_LIFE = 5 * SECONDS;

    /** How often a result is fetched that the heap cannot hold, in case that is only for a moment. */
    private static final int FETCHES = 3;

    private static final Result SPOILED = new Result(Status.NO_ANSWER, null, LentArrayChangedException.MESSAGE);

    private static final long UNKNOWN_NAMESPACE = -1;

    private final Settings settings;
    private final Environment environment;
    private final Calls calls;
    private final ClientEvents client;
    private final SeenEras seenEras = new SeenEras();
    private final ConnectionKeeper home;
    private final Shortcuts shortcuts;
    private final Receipts receipts;
    private final Renewal renewal;

    private long namespace;
    private @Nullable Call namespaceLookup;
    private @Nullable Channel sendingOn;

    ClientTransport(Settings settings, Environment environment, Calls calls, ClientEvents client) {
        this.settings = settings;
        this.environment = environment;
        this.calls = calls;
        this.client = client;
        Suspects suspects = environment.suspects();
        home = new ConnectionKeeper(this, client, settings, environment, suspects);
        shortcuts = new Shortcuts(this, settings, environment, calls, suspects);
        receipts = new Receipts(calls, environment);
        renewal = new Renewal(environment.random());
        Namespace given = settings.namespace();
        if (given != null) {
            namespace = given.generation();
        } else if (settings.namespaceName() != null) {
            namespace = UNKNOWN_NAMESPACE;
        } else {
            namespace = CallHeader.DEFAULT_NAMESPACE;
        }
    }

    /** The connection to the client's home, if it has one just now. */
    @Nullable
    Channel current() {
        return home.current();
    }

    /** For the message of a call that went unanswered. */
    String describe() {
        return home.describe();
    }

    /** Comes before a request's calls, which wait until the namespace is known. */
    void findNamespace() {
        if (namespace == UNKNOWN_NAMESPACE && namespaceLookup == null) {
            namespaceLookup = lookUpNamespace();
        }
    }

    void addReceipts(boolean closing) {
        if (home.current() != null) {
            receipts.send(home.current().clusterTime, closing);
        }
    }

    /** A late tick means that the process was paused. */
    void tick(boolean late, long now) {
        home.tick(late, now);
        shortcuts.tick(now);
        calls.tick(now);
    }

    /** Sends what can be sent, and returns when it next needs a tick. */
    long advance(long now) {
        long due = home.maintain(calls.needHome(), now);
        Channel channel = home.current();
        if (channel != sendingOn) {
            sendingOn = channel;
            calls.sendAllAgain(now);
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
        return Math.min(Math.min(due, calls.due()), Math.min(home.silenceDue(), shortcuts.due()));
    }

    void close(long now) {
        home.close();
        shortcuts.close(now);
    }

    @Override
    public void handle(LongConsumer event) {
        client.handle(event);
    }

    @Override
    public void heldInLine(long now) {
        client.heldInLine(now);
    }

    @Override
    public void routesReceived(Routes routes) {
        shortcuts.use(routes);
    }

    @Override
    public Optional<String> clusterId() {
        return Optional.ofNullable(home.clusterId());
    }

    @Override
    public SeenEras seenEras() {
        return seenEras;
    }

    @Override
    public long knownNamespace() {
        return namespace == UNKNOWN_NAMESPACE ? CallHeader.DEFAULT_NAMESPACE : namespace;
    }

    @Override
    public void partReplied(long requestId, int place, Result result, long now) {
        Call call = calls.get(requestId);
        Result deciding = call != null && call.stage == Call.Stage.SENT && call.payload instanceof Chain chain
                ? chain.onPart(place, result)
                : null;
        if (deciding != null) {
            replied(requestId, deciding, now);
        }
    }

    @Override
    public void replied(long requestId, Result result, long now) {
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
            client.refuseAll(Status.NO_NAMESPACE, "there is no namespace called " + settings.namespaceName());
        } else {
            client.refuseAll(result.status(), result.message());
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
