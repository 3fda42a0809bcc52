package io.muster.node.outlier;

import io.muster.node.env.Lane;
import io.muster.node.env.NodeClock;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.node.route.Relays;
import io.muster.node.route.SystemCalls;
import io.muster.placement.directory.Directory;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.gossip.Neighbours;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.placement.map.Member.Aside;
import io.muster.protocol.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While the node has work, it times its few neighbours, and tells each how it compares with the rest. If they find this
 * node slow, it asks the directory to set it aside.
 */
public final class Outliers {
    private static final Logger LOG = LoggerFactory.getLogger(Outliers.class);
    private static final long TIMING_EVERY_MILLIS = 60;
    private static final long PERIOD_NANOS = 590_000_000;

    /** Time for invited clients to move, and for their new node to say so. */
    private static final int PERIODS_PER_INVITATION = 3;

    /** A longer silence is for elections and routers to deal with. */
    private static final long SILENT_MILLIS = 2000;

    /** Until then, its code is still being compiled. */
    private static final long WARM_AFTER_MILLIS = 10_000;

    /** Twice the time between a busy node's ticks. */
    private static final long PROMPT_TICK_NANOS = 20_000_000;

    public final Troubles troubles;
    private final int self;
    private final NodeClock clock;
    private final Peers peers;
    private final SystemCalls systemCalls;
    private final ClientSpread spread;
    private final RoundTrips trips = new RoundTrips();
    private final OwnScore score = new OwnScore();
    private final Map<Integer, Testimony> heard = new TreeMap<>();
    private ClusterMap map;
    private List<Integer> neighbours;
    private List<Integer> aside = List.of();
    private boolean isAsking;
    private long nextTimingAt;
    private long periods;
    private long periodBeganNanos;
    private long tickedAtNanos;
    private long stalledNanos;
    private long bytesBefore;
    private long peakBytes;

    public Outliers(int self, ClusterMap map, NodeClock clock, Peers peers, SystemCalls systemCalls, Relays relays) {
        this.self = self;
        this.map = map;
        this.clock = clock;
        this.peers = peers;
        this.systemCalls = systemCalls;
        troubles = new Troubles(clock);
        spread = new ClientSpread(relays);
        neighbours = new Neighbours(map).of(self);
        nextTimingAt = clock.now() + WARM_AFTER_MILLIS;
        periodBeganNanos = tickedAtNanos = clock.nanos();
        reviewStanding();
    }

    public void useMap(ClusterMap newer) {
        if (newer.header().rosterVersion() != map.header().rosterVersion()) {
            neighbours = new Neighbours(newer).of(self);
            aside = newer.members().stream()
                    .map(Member::id)
                    .filter(newer::isAside)
                    .toList();
        }
        if (newer.asideOf(self) != map.asideOf(self)) {
            LOG.warn("This node {}", newer.asideOf(self).description);
        }
        map = newer;
        reviewStanding();
    }

    public void receive(int peer, Topic topic, ByteReader in) {
        switch (topic) {
            case TIMING -> peers.begin(peer, Lane.CONTROL, Topic.TIMING_ECHO).i64(in.i64());
            case TIMING_ECHO -> trips.returned(peer, in.i64(), clock.nanos());
            default -> heard.put(peer, Testimony.read(in));
        }
    }

    public void tick(long now, boolean hasWork, boolean takesClients) {
        long nanos = clock.nanos();
        stalledNanos += hasWork ? Math.max(0, nanos - tickedAtNanos - PROMPT_TICK_NANOS) : 0;
        tickedAtNanos = nanos;
        reviewStanding();
        if (now < nextTimingAt) {
            return;
        }
        nextTimingAt = now + TIMING_EVERY_MILLIS;
        if (nanos - periodBeganNanos >= PERIOD_NANOS) {
            endPeriod(now, nanos, takesClients);
        }
        for (int neighbour : neighbours) {
            if (hasWork && now - peers.lastHeard(neighbour) < SILENT_MILLIS) {
                trips.sent(neighbour, nanos);
                peers.begin(neighbour, Lane.CONTROL, Topic.TIMING).i64(nanos);
            }
        }
    }

    /** With nobody to take its clients, they would be sent to and fro, and never finish a long call. */
    private void reviewStanding() {
        peers.health()
                .setAside(map.isAside(self) && map.membersInService().stream().anyMatch(this::answers));
    }

    private boolean answers(Member member) {
        return clock.now() - peers.lastHeard(member.id()) < peers.patience(SILENT_MILLIS);
    }

    private void endPeriod(long now, long nanos, boolean takesClients) {
        long length = Math.max(1, nanos - periodBeganNanos);
        long bytes = (long) ((peers.bytesMoved() - bytesBefore) * 1e9 / length);
        peakBytes = Math.max(bytes, peakBytes - peakBytes / 64);
        testify(trips.score(nanos), takesClients ? spread.clients() : -1);
        score.judge(heard.values(), (int) (100 * stalledNanos / length), bytes, now);
        tellDirectory(score.verdict());
        if (++periods % PERIODS_PER_INVITATION == 0 && takesClients) {
            heard.forEach(
                    (node, testimony) -> spread.evenOut(map.addressOf(node), testimony.clients(), neighbours.size()));
        }
        LOG.debug("Moved {} bytes a second, stalled for {} ns, and heard {}", bytes, stalledNanos, heard);
        noteTroubles(now);
        heard.clear();
        bytesBefore = peers.bytesMoved();
        periodBeganNanos = nanos;
        stalledNanos = 0;
    }

    private void noteTroubles(long now) {
        neighbours.stream()
                .filter(node -> now - peers.lastHeard(node) >= SILENT_MILLIS)
                .forEach(node -> troubles.note(node, "down"));
        aside.forEach(node -> troubles.note(node, map.asideOf(node) == Aside.CORDONED ? "cordoned" : "slow"));
    }

    private void testify(Map<Integer, Lateness> scores, int clients) {
        scores.forEach((node, lateness) -> {
            if (lateness.veryLate() >= 50) {
                troubles.note(node, "slow");
            }
            List<Lateness> others = new ArrayList<>(scores.values());
            others.remove(lateness);
            new Testimony(lateness, Lateness.mean(others, others.size() > 2), peakBytes, clients)
                    .write(peers.begin(node, Lane.CONTROL, Topic.TESTIMONY));
        });
    }

    private void tellDirectory(Aside verdict) {
        Member listed = map.member(self);
        if (!isAsking && listed != null && map.allowsOwnVerdict(listed, verdict)) {
            isAsking = true;
            systemCalls.call(
                    SystemTypes.CLUSTER,
                    SystemTypes.objectOf(SystemTypes.CLUSTER),
                    Directory.STAND_ASIDE,
                    List.of(self, listed.changedAt(), verdict.name()),
                    true,
                    _ -> isAsking = false);
        }
    }
}
