package io.muster.node;

import io.muster.node.env.NodeClock;
import io.muster.node.flow.NodeCondition;
import io.muster.node.link.Peers;
import io.muster.node.relay.Sessions;
import io.muster.node.replica.GroupReplica;
import io.muster.node.replica.Replicas;
import io.muster.node.route.Relays;
import io.muster.node.tasks.WaveExchange;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.replication.LogPosition;
import java.util.function.Supplier;

/** Decides whether the node takes calls, and when it sends its clients elsewhere. */
final class Readiness {
    /** A node that hears no peer for this long after its start takes the calls that need no stamp. */
    private static final long START_ALONE_MILLIS = 1000;

    /** Time for a stopping node's last clients to move, and then again for its last replies to get out. */
    private static final long LINGER_MILLIS = 200;

    /** Groups refuse stamps that are a day ahead, so a step of the clock like this may be a fault of its own. */
    private static final long DOUBTFUL_STEP_MILLIS = 60 * 60 * 1000;

    private final int self;
    private final Supplier<ClusterMap> map;
    private final NodeClock clock;
    private final Replicas groups;
    private final NodeCondition condition;
    private final Peers peers;
    private final CutOff cutOff;
    private final Relays relays;
    private final WaveExchange waves;
    private final CatchUp catchUp = new CatchUp();
    private volatile boolean serving;
    private volatile boolean knowsTime;
    private boolean stopping;

    private boolean sheddingClients;

    /** Whether it served with other nodes before this run, so that it may have much to catch up on. */
    private boolean restarted;

    private long timeAtLastTick;
    private long openedAt;
    private long lastNeededAt;

    Readiness(
            int self,
            Supplier<ClusterMap> map,
            NodeClock clock,
            Replicas groups,
            NodeCondition condition,
            Peers peers,
            CutOff cutOff,
            Relays relays,
            WaveExchange waves) {
        this.waves = waves;
        this.self = self;
        this.map = map;
        this.clock = clock;
        this.groups = groups;
        this.condition = condition;
        this.peers = peers;
        this.cutOff = cutOff;
        this.relays = relays;
    }

    /** Once the replicas are loaded. A cluster of one has nobody to learn the time from. */
    void open() {
        openedAt = clock.now();
        timeAtLastTick = clock.clusterTime();
        boolean alone = map.get().activeMembers().size() == 1;
        serving = alone && !groups.all().isEmpty();
        knowsTime = serving;
        restarted = !alone && groups.all().stream().anyMatch(group -> group.appliedIndex() > LogPosition.BIRTH.index());
    }

    /** Every packet brings the cluster's time. */
    void onPeerHeard() {
        if (!knowsTime) {
            knowsTime = true;
        }

        if (!serving && !stopping) {
            serving = true;
        }
    }

    void stop() {
        stopping = true;
        condition.stop();
    }

    /** Any thread may ask. */
    boolean isServing() {
        return serving;
    }

    /** Any thread may ask. */
    boolean knowsClusterTime() {
        return knowsTime;
    }

    /** Any thread may ask. */
    long largestCallBytes() {
        return condition.largestCallBytes();
    }

    boolean takesContributionOf(long length) {
        return condition.takesContributionOf(length);
    }

    boolean takesClients() {
        return serving && !sheddingClients;
    }

    long largestAttemptBytes() {
        return condition.largestAttemptBytes();
    }

    boolean isStopping() {
        return stopping;
    }

    boolean hasStopped() {
        return stopping && clock.now() - lastNeededAt >= 2 * LINGER_MILLIS;
    }

    void tick(long now) {
        boolean catchingUp = serving && !groups.all().isEmpty() && catchUp.goesOn(groups.isAnyFarBehind(), now);
        condition.setCatchingUp(catchingUp);
        boolean stepped = clock.clusterTime() - timeAtLastTick > DOUBTFUL_STEP_MILLIS;
        timeAtLastTick = clock.clusterTime();
        if (!knowsTime || stepped) {
            knowsTime = groups.all().stream().anyMatch(GroupReplica::isPrimary);
        }
        boolean unready = catchingUp || (restarted && catchUp.isUndecided(now)) || (serving && !knowsTime);
        cutOff.tick(now);
        shedClients(stopping || unready || peers.health().givesWay() || cutOff.holds() || isDraining(), now);

        if (!serving && !stopping && now - openedAt >= START_ALONE_MILLIS) {
            serving = true;
        }
    }

    /** Calls are relayed as usual while the clients move, so that none waits for its new connection. */
    private void shedClients(boolean wanted, long now) {
        if (wanted != sheddingClients) {
            sheddingClients = wanted;
            waves.setLeaving(wanted);
            relays.tellSessions(wanted ? Sessions::beginShedding : Sessions::endShedding);
        }
        boolean moving = relays.haveClientsToMove();
        if (moving) {
            relays.tellSessions(cutOff.holds() ? Sessions::moveAllOn : Sessions::moveSomeOn);
        }
        if (!stopping || moving || groups.hasGroupToHandOver()) {
            lastNeededAt = now;
        }
        serving &= now - lastNeededAt < LINGER_MILLIS;
    }

    /** Its clients move early, as a new welcome lists today's nodes. Later, all those that they know may be gone. */
    boolean isDraining() {
        Member member = map.get().member(self);
        return map.get().hasRemoved(self) || (member != null && member.state() == Member.State.DRAINING);
    }
}
