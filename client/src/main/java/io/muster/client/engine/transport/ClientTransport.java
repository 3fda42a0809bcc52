package io.muster.client.engine.transport;

import static io.muster.client.engine.calls.Time.NEVER;
import static io.muster.client.engine.calls.Time.SECONDS;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.Chain;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.GeneratedId;
import io.muster.client.engine.calls.Identity;
import io.muster.client.engine.calls.LentArrayChangedException;
import io.muster.client.engine.calls.Operations;
import io.muster.client.engine.calls.Result;
import io.muster.client.engine.calls.Suspects;
import io.muster.client.engine.calls.Time;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.protocol.eras.SeenEras;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Sends a client's calls, again and again, until each has an answer. It knows nothing of the requests that they serve. */
public final class ClientTransport implements Channel.Owner {
    /** Cluster time that is older than this is refreshed before it stamps a call. */
    private static final long STAMP_LIFE = 5 * SECONDS;

    /** How often a result is fetched that the heap cannot hold, in case that is only for a moment. */
    private static final int FETCHES = 3;

    private static final Result SPOILED = new Result(Status.NO_ANSWER, LentArrayChangedException.MESSAGE);

    private final Settings settings;
    private final LearnedCluster learned;
    private final Environment environment;
    private final Calls calls;
    private final ClientEvents client;
    private final SeenEras seenEras;
    private final ConnectionKeeper home;
    private final Suspects suspects;
    private final Renewal renewal;

    // Most clients never need these.
    private @Nullable Shortcuts shortcuts;
    private long lingerNanos;
    private @Nullable Receipts receipts;

    /** Set while every other call waits for it. */
    private @Nullable Call namespaceLookup;

    private @Nullable Channel sendingOn;

    public ClientTransport(
            Settings settings,
            LearnedCluster learned,
            Environment environment,
            Calls calls,
            SeenEras seenEras,
            ClientEvents client) {
        this.seenEras = seenEras;
        this.settings = settings;
        this.environment = environment;
        this.calls = calls;
        this.client = client;
        suspects = environment.suspects();
        home = new ConnectionKeeper(this, client, settings, learned, environment, suspects);

        renewal = new Renewal(environment.random());
        this.learned = learned;
    }

    /** The connection to the client's home, if it has one just now. */
    public @Nullable Channel current() {
        return home.current();
    }

    /** For the message of a call that went unanswered. */
    public String describe() {
        return home.describe();
    }

    /** Comes before a request's calls, which wait until the namespace is known. */
    public void findNamespace() {
        if (learned.namespace == LearnedCluster.UNKNOWN_NAMESPACE && namespaceLookup == null) {
            CallBody resolve = Operations.of("$namespaces", "all", "resolve", settings.namespaceName());
            namespaceLookup = Call.unrecorded(resolve, (result, now) -> foundNamespace(result));
            calls.add(namespaceLookup);
        }
    }

    public void addReceipts(boolean closing) {
        if (receipts != null && home.current() != null) {
            receipts.send(home.current().clusterTime, closing);
        }
    }

    /** A late tick means that the process was paused. */
    public void tick(boolean late, long now) {
        home.tick(late, calls::includeBulk, now);
        if (shortcuts != null) {
            shortcuts.tick(now);
        }
        calls.tick(now);
    }

    /** Sends what can be sent, and returns when it next needs a tick. */
    public long advance(long now) {
        long due = home.maintain(calls.needHome(), now);
        Channel channel = home.current();
        if (channel != sendingOn) {
            sendingOn = channel;
            calls.sendAllAgain(channel != null && channel.isHeir, now);
        }
        if (channel != null && channel.id != null) {
            sendQueued(channel, channel.id, now);
            Call bulk = calls.nextBulk();
            if (bulk == null) {
                channel.giveUpRoom();
            } else {
                channel.askForRoom(bulk.mostFrameBytes(), bulk.body);
            }
        }
        return Math.min(
                Math.min(due, calls.due()), Math.min(home.silenceDue(), shortcuts == null ? NEVER : shortcuts.due()));
    }

    public void close(long now) {
        home.close();
        if (shortcuts != null) {
            shortcuts.close(now);
        }
    }

    /** Has each connection that it leaves stay open for so long. */
    public void linger(long nanos) {
        lingerNanos = nanos;
    }

    @Override
    public Channel open(String address, Channel.Keeper keeper, long now) {
        Channel channel = new Channel(address, suspects.of(address), this, client, keeper, environment, now);
        channel.lingerNanos = lingerNanos;
        channel.hello(settings.authToken().get());
        return channel;
    }

    @Override
    public void routesReceived(Routes routes) {
        if (shortcuts != null) {
            shortcuts.use(routes);
        }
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
        return learned.namespace == LearnedCluster.UNKNOWN_NAMESPACE ? CallHeader.DEFAULT_NAMESPACE : learned.namespace;
    }

    @Override
    public void replied(long requestId, int place, Result result, long now) {
        Call call = calls.awaiting(requestId);
        Result deciding = place == Channel.WHOLE
                ? result
                : call != null && call.body instanceof Chain chain ? chain.onPart(place, result) : null;
        if (call != null && deciding != null && deciding.status() != Status.PARKED) {
            decide(call, deciding, now);
        }
    }

    private void decide(Call call, Result result, long now) {
        if (shortcuts != null) {
            shortcuts.onReply(call, now);
        }
        if (result.isOk() && call.body instanceof Chain chain && chain.advance(result.value(), now)) {
            return;
        }
        if (result.isOk() && call.guard != null) {
            call.guard = null;
            return;
        }
        boolean mayFitLater = !result.isOk() && result.equals(Result.OVER_HEAP) && ++call.timesOverHeap % FETCHES != 0;
        if (mayFitLater || result.status().outcome() == Status.Outcome.SEND_AGAIN) {
            call.retry |= result.status() != Status.NOT_SENT;
            calls.sendAgainAfter(call, Time.backoff(++call.timesTurnedBack, environment.random()), now);
            return;
        }
        if (Receipts.isOwedFor(call, result.valueBytes())) {
            receipts = receipts == null ? new Receipts(calls, environment) : receipts;
            receipts.owe(call, result.valueBytes());
        }
        calls.answer(call, result, now);
    }

    private void foundNamespace(Result result) {
        if (result.value() instanceof Long generation) {
            learned.namespace = generation;
            namespaceLookup = null;
        } else if (result.status() == Status.OK) {
            client.refuseAll(Status.NO_NAMESPACE, "there is no namespace called " + settings.namespaceName());
        } else {
            client.refuseAll(result.status(), result.message());
        }
    }

    private void sendQueued(Channel channel, GeneratedId id, long now) {
        for (Call call; !channel.isCongested() && (call = nextToSend(channel)) != null; ) {
            AddressProof proof = home.proof() == null || call.isOutsideNamespace() ? null : home.proof();
            if (call.sendsNothing()) {
                calls.answer(call, Result.of(null, 0), now);
            } else if (call.clusterId != null && !call.clusterId.equals(home.clusterId())) {
                String message = "the namespace is in cluster " + call.clusterId + ", not " + home.clusterId();
                calls.answer(call, new Result(Status.NO_NAMESPACE, message), now);
            } else if (proof != null && proof.refusal() != null) {
                calls.answer(call, proof.refusal(), now);
            } else if (proof != null) {
                return;
            } else if (call.body.isSpoiled()) {
                calls.answer(call, SPOILED, now);
            } else if (stamp(call, channel, id, now)) {
                send(call, channel, now);
            } else {
                home.ping(channel, now);
                return;
            }
        }
    }

    private @Nullable Call nextToSend(Channel channel) {
        if (namespaceLookup != null) {
            return namespaceLookup.state == Call.Stage.QUEUED ? namespaceLookup : null;
        }
        return calls.nextToSend(channel.hasRoomForBulk());
    }

    /** False if the time is stale. Sent into a connection that died meanwhile, such a stamp could never be replaced. */
    private boolean stamp(Call call, Channel channel, GeneratedId id, long now) {
        if (call.identity instanceof Identity.Generated generated && generated.needsStamp(call.retry)) {
            if (channel.clusterTimeAge(now) > STAMP_LIFE) {
                return false;
            }
            generated.stamp(id, channel.clusterTime, environment);
            if (renewal.isDue(id, now)) {
                home.renew(channel, now);
            }
        }
        return true;
    }

    private void send(Call call, Channel channel, long now) {
        if (call == calls.nextBulk()) {
            channel.giveUpRoom();
        }
        Channel way = channel;
        if (channel.nodesListed >= Frames.ADDRESSES_LISTED
                && call.firstSentAt == NEVER
                && call.guard == null
                && settings.homes() == Settings.Homes.ANY) {
            shortcuts = shortcuts == null ? new Shortcuts(this, environment, calls) : shortcuts;
            way = shortcuts.choose(call, channel, now);
        }
        calls.sent(call, way == channel ? Call.Stage.AT_HOME : new Call.OnShortcut(way.address), now);
        try {
            way.send(call.frame(learned.namespace, now), calls.size() == 1);
        } catch (LentArrayChangedException e) {
            calls.answer(call, SPOILED, now);
        }
    }
}
