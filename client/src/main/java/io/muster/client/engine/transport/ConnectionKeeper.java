package io.muster.client.engine.transport;

import static io.muster.client.engine.calls.Time.MILLIS;
import static io.muster.client.engine.calls.Time.NEVER;
import static io.muster.client.engine.calls.Time.SECONDS;

import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Suspects;
import io.muster.client.engine.calls.Time;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client connected to a node that answers. A doubtful connection is kept until a better one has been welcomed,
 * and a slow attempt runs on beside the next, so that a wrong guess costs a handshake and never a place in a queue.
 */
final class ConnectionKeeper implements Channel.Keeper {
    private static final long HEDGE_AFTER = 400 * MILLIS;
    /** What took one node of many may have taken others, and the extra handshakes are spread thinly. */
    private static final long QUICK_HEDGE_AFTER = 100 * MILLIS;

    private static final int QUICK_HEDGES = 5;
    private static final long SAME_NODE_HEDGE_AFTER = 1500 * MILLIS;
    private static final long ATTEMPT_LIMIT = 10 * SECONDS;
    private static final long STABLE_AFTER = 1 * SECONDS;

    /** How long a move that is not urgent waits for a moment when no call would have to be sent again. */
    private static final long QUIET_MOVE_LIMIT = 200 * MILLIS;

    /** Long enough for a new token or certificate to reach the nodes and the client's own files. */
    private static final long LOCKED_OUT_AFTER = 15 * SECONDS;

    /** The pace at which a client takes its calls round nodes that all send it on. */
    private static final long RESENT_BYTES_PER_MILLI = 10;

    private static final long LONGEST_STAY_MILLIS = 15_000;
    private static final int MAX_ATTEMPTS = 3;
    private static final int IDLE_TRIES = 3;

    private final Channel.Owner owner;
    private final ClientEvents client;
    private final Environment environment;

    /** A named client keeps its turn only on an {@linkplain Channel#isHeir heir}, so a move that can wait does. */
    private final boolean wantsHeir;

    private final LearnedCluster learned;
    private final Addresses addresses;
    private final IdleTimer silence = new IdleTimer();

    /** Oldest first. One that has been welcomed stays here until it becomes the current channel. */
    private final List<Channel> attempts = new ArrayList<>(1);

    private @Nullable Channel current;

    /** Set until the client's addresses are known to lead to one cluster. */
    private @Nullable AddressProof proof;

    /** Whether it has a node that answers, and wants no other. Only a tick or an event of its own can end that. */
    private boolean isContent;

    private String foreignWelcome = "";

    /** The first node to refuse the client's credentials since it was last welcomed. */
    private @Nullable String deniedBy;

    private long deniedAt;
    private boolean toldToMove;
    private long maintainedAt;
    private int setbacks;
    private int quickHedgesLeft;
    private long nextAttemptAt = Long.MIN_VALUE;
    private String lastProblem = "no node has answered yet";

    ConnectionKeeper(
            Channel.Owner owner,
            ClientEvents client,
            Settings settings,
            LearnedCluster learned,
            Environment environment,
            Suspects suspects) {
        this.owner = owner;
        this.client = client;
        this.environment = environment;

        wantsHeir = settings.clientName() != null;
        addresses = new Addresses(settings, learned, suspects, environment.random());
        proof = learned.isProven ? null : new AddressProof(settings.addresses());
        this.learned = learned;
    }

    @Nullable
    Channel current() {
        return current;
    }

    @Nullable
    String clusterId() {
        return learned.id;
    }

    @Nullable
    AddressProof proof() {
        return proof;
    }

    /** For the message of a call that went unanswered. */
    String describe() {
        return current == null
                ? lastProblem
                : (silence.isAlarmed() ? "silence from " : "connected to ") + current.address;
    }

    /** Runs after every event, and returns when it next needs a tick. */
    long maintain(boolean busy, long now) {
        maintainedAt = now;
        long due = isContent ? NEVER : seekNode(busy, now);
        if (busy && current != null) {
            silence.expectAnswer(now);
        }
        return due;
    }

    private long seekNode(boolean busy, long now) {
        long due = attempts.isEmpty() ? NEVER : reviewAttempts(busy, now);
        if (busy ? needsNode() : toldToMove && setbacks <= IDLE_TRIES) {
            if (now >= nextAttemptAt) {
                attempt(now);
                due = Math.min(due, now + ATTEMPT_LIMIT);
            }
            due = Math.min(due, nextAttemptAt);
        } else if (busy && attempts.isEmpty() && now >= addresses.betterAt()) {
            open(addresses.takeBetter(now), now);
            due = now + ATTEMPT_LIMIT;
        }
        isContent = attempts.isEmpty() && !needsNode() && addresses.betterAt() == NEVER;
        return due;
    }

    /** Calls are sent after {@link #maintain}, for the same event. */
    @Override
    public void onCallSent() {
        silence.onCallSent(maintainedAt);
    }

    long silenceDue() {
        return silence.due();
    }

    void tick(boolean late, BooleanSupplier isMoveCostly, long now) {
        isContent = false;
        if (late && (current == null || !current.reputation.isGivenUp(now))) {
            silence.excuse(now);
        }
        if (current != null && now >= silence.due()) {
            boolean lenient = current.reputation.isLively(now) || !addresses.hasChoice() || isMoveCostly.getAsBoolean();
            silence.check(current, lenient, now);
        }
    }

    void ping(Channel channel, long now) {
        silence.ping(channel, now);
    }

    /** Moves to a new connection, for the sake of the new id that comes with it. */
    void renew(Channel channel, long now) {
        if (attempts.isEmpty() && now >= nextAttemptAt) {
            open(channel.address, now);
        }
    }

    @Override
    public void heard(Channel channel, long now) {
        channel.reputation.heard(now);
        if (channel == current) {
            if (silence.isAlarmed() && !toldToMove) {
                closeAttempts();
            }
            silence.broken(now);
        }
    }

    @Override
    public void welcomed(Channel channel, Welcome welcome, long now) {
        if (learned.id != null && !learned.id.equals(welcome.clusterId())) {
            String problem = "it is in cluster " + welcome.clusterId() + ", not " + learned.id;
            foreignWelcome = channel.address + ": " + problem;
            addresses.learnForeign(
                    channel.address, welcome.nodes(), nameIn(learned.id).equals(nameIn(welcome.clusterId())));
            failed(channel, problem, now);
            return;
        }
        if (proof != null) {
            proof.onWelcome(welcome);
            endProofIfComplete(proof);
        }
        learned.id = welcome.clusterId();
        deniedBy = null;
        channel.id = welcome.id();
        channel.welcomedAt = now;
        channel.nodesListed = welcome.nodes().size();
        channel.setClusterTime(welcome.clusterTime(), now);
        addresses.learn(channel.address, welcome.nodes());
        if (takesAnyNode(now)) {
            adopt(channel, now);
        } else if (wantsHeir && !needsNode()) {
            Objects.requireNonNull(current).echo(welcome.id());
        }
        if (!learned.hasWelcomed) {
            learned.hasWelcomed = true;
            String fairer = addresses.spread(channel.address, welcome.nodes(), now);
            if (fairer != null) {
                open(fairer, now);
            }
        }
    }

    @Override
    public void echoed(long idHigh, long idLow) {
        for (Channel attempt : attempts) {
            attempt.isHeir |= attempt.id != null && attempt.id.high == idHigh && attempt.id.low == idLow;
        }
    }

    @Override
    public void toldOfNodes(Channel channel, List<String> nodes) {
        addresses.learn(channel.address, nodes);
    }

    @Override
    public void invited(String address) {
        addresses.invited(address);
        isContent = false;
    }

    @Override
    public void toldOfStrangers(List<String> strangers) {
        if (proof != null) {
            proof.onAnswer(strangers, Objects.requireNonNull(learned.id));
            endProofIfComplete(proof);
        }
    }

    @Override
    public void toldToMove(Channel channel, long now) {
        if (channel != current) {
            failed(channel, "it is stopping or cut off", now);
        } else if (!toldToMove) {
            toldToMove = true;
            setBack(channel, now);
        }
    }

    /** A refusal from the first node is the user's mistake, and final. Later it is that one node's, unless it lasts and another agrees. */
    @Override
    public void refused(Channel channel, Status status, String message, long now) {
        failed(channel, message, now);
        if (!learned.hasWelcomed && status.outcome() == Status.Outcome.DID_NOT_HAPPEN && status != Status.FULL) {
            client.refuseAll(status, lastProblem);
        } else if (status == Status.CONFLICT) {
            onClusterGone(lastProblem);
        } else if (status == Status.DENIED && current == null) {
            if (deniedBy == null) {
                deniedBy = channel.address;
                deniedAt = now;
            } else if (now >= deniedAt + LOCKED_OUT_AFTER
                    && !(deniedBy.equals(channel.address) && addresses.hasChoice())) {
                client.failAll("the nodes no longer let this client in (" + lastProblem + ")");
            }
        }
    }

    @Override
    public void failed(Channel channel, String reason, long now) {
        lastProblem = channel.address + ": " + reason;
        channel.close();
        attempts.remove(channel);
        if (channel == current) {
            current = null;
            silence.reset();
        }
        setBack(channel, now);
        if (current != null || !addresses.isClusterReplaced()) {
            return;
        }
        if (learned.hasWelcomed) {
            String why = "the client's cluster is gone, and the one in its place needs a new client (" + foreignWelcome
                    + ")";
            onClusterGone(why);
        } else {
            client.refuseAll(Status.NO_NAMESPACE, foreignWelcome);
        }
    }

    void close() {
        closeAttempts();
        if (current != null) {
            current.close();
            current = null;
        }
    }

    private void endProofIfComplete(AddressProof begun) {
        if (begun.isComplete()) {
            proof = null;
            learned.isProven = true;
        }
    }

    private void onClusterGone(String why) {
        client.failAll(why);
        client.refuseAll(Status.NO_NAMESPACE, why);
    }

    private static String nameIn(String clusterId) {
        return clusterId.split(":", 2)[0];
    }

    private boolean needsNode() {
        return current == null || toldToMove || silence.isAlarmed();
    }

    /**
     * If not, a move waits for the end of this read, in case the new node sends the client on too. Such a node may yet serve
     * better. But after a restart of all they all say so, and a backlog that went round them would keep them from recovering.
     */
    private boolean takesAnyNode(long now) {
        return current == null
                || silence.isAlarmed()
                || (toldToMove
                        && now - current.welcomedAt
                                >= Math.min(current.sentBytes / RESENT_BYTES_PER_MILLI, LONGEST_STAY_MILLIS) * MILLIS);
    }

    /** Connections that end as soon as they begin count as failures, so that they too are spaced out. */
    private void setBack(Channel channel, long now) {
        isContent = false;
        if (channel.id == null) {
            addresses.couldNotReach(channel.address, now);
        } else {
            channel.reputation.suspect(now);
            if (now - channel.welcomedAt >= STABLE_AFTER) {
                setbacks = 0;
            }
        }
        nextAttemptAt = now + Time.backoff(++setbacks, environment.random());
    }

    private long reviewAttempts(boolean busy, long now) {
        long due = NEVER;
        for (Channel attempt : List.copyOf(attempts)) {
            if (attempt.id != null) {
                if (wantsHeir && !attempt.isHeir && !needsNode()) {
                    continue;
                }
                if (!busy || needsNode() || now >= attempt.welcomedAt + QUIET_MOVE_LIMIT) {
                    adopt(attempt, now);
                    return NEVER;
                }
                due = Math.min(due, attempt.welcomedAt + QUIET_MOVE_LIMIT);
            } else if (now >= attempt.openedAt + ATTEMPT_LIMIT) {
                failed(attempt, "no welcome in time", now);
            } else {
                due = Math.min(due, attempt.openedAt + ATTEMPT_LIMIT);
            }
        }
        return due;
    }

    private void adopt(Channel channel, long now) {
        addresses.settledAt(channel.address, now);
        if (!needsNode()) {
            channel.reputation.acquit();
        }
        attempts.remove(channel);
        close();
        current = channel;
        channel.followEras();
        if (proof != null) {
            proof.onNewHome(channel);
        }
        toldToMove = false;
        quickHedgesLeft = addresses.areMany() ? QUICK_HEDGES : 0;
        nextAttemptAt = Long.MIN_VALUE;
        silence.reset();
    }

    private void attempt(long now) {
        nextAttemptAt = now + HEDGE_AFTER;
        List<String> inUse = new ArrayList<>();
        for (Channel slow : attempts) {
            if (slow.reputation.isLively(now) && now < slow.openedAt + IdleTimer.LENIENCE * HEDGE_AFTER) {
                return;
            }
            inUse.add(slow.address);
        }
        if (!attempts.isEmpty()) {
            addresses.couldNotReach(inUse.get(inUse.size() - 1), now);
        }
        if (current != null && !(current.isIndirect && (silence.isAlarmed() || isSettled(current, now)))) {
            inUse.add(current.address);
        }
        String address = addresses.choose(inUse, now);
        if (address == null && current != null && !isAttempting(current.address)) {
            // A gateway may have dropped only this connection. Or the cluster has grown, as a new welcome would show.
            boolean mayHaveGrown = toldToMove && addresses.learnsNodes() && isSettled(current, now);
            address = silence.isAlarmed() || mayHaveGrown ? current.address : null;
        }
        if (address == null
                && current == null
                && attempts.size() == 1
                && now >= attempts.get(0).openedAt + SAME_NODE_HEDGE_AFTER) {
            address = attempts.get(0).address; // The only node may have lost power in mid-handshake, and be back.
        }
        if (address != null) {
            open(address, now);
        }
    }

    private static boolean isSettled(Channel channel, long now) {
        return now >= channel.welcomedAt + STABLE_AFTER;
    }

    private boolean isAttempting(String address) {
        return attempts.stream().anyMatch(attempt -> attempt.address.equals(address));
    }

    private void open(String address, long now) {
        if (attempts.size() == MAX_ATTEMPTS) {
            attempts.remove(0).close();
        }
        long hedge = HEDGE_AFTER << attempts.size();
        if (quickHedgesLeft > 0 && needsNode()) {
            quickHedgesLeft--;
            hedge = QUICK_HEDGE_AFTER;
        }
        nextAttemptAt = now + hedge + environment.random().nextLong(hedge / 4);
        isContent = false;
        attempts.add(owner.open(address, this, now));
    }

    private void closeAttempts() {
        for (Channel attempt : attempts) {
            attempt.close();
        }
        attempts.clear();
    }
}
