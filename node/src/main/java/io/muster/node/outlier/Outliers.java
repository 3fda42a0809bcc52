package io.muster.node.outlier;

import static io.muster.node.outlier.PulsedLink.SILENT_MILLIS;

import io.muster.node.env.Lane;
import io.muster.node.env.Network;
import io.muster.node.env.NodeClock;
import io.muster.node.env.SegmentCounts;
import io.muster.node.flow.SyncTimer;
import io.muster.node.link.Health;
import io.muster.node.link.Junctions;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.node.outlier.Testimony.Score;
import io.muster.node.route.Relays;
import io.muster.node.route.SystemCalls;
import io.muster.placement.directory.Directory;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.gossip.Neighbours;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.placement.map.Member.Aside;
import io.muster.placement.map.PlacesAside;
import io.muster.protocol.ByteReader;
import io.muster.replication.Timing;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one judge of whether this node is slow. While it has work, it times pulses to its few neighbours, and tells each how
 * it compares with the rest. If they find this node slow, it asks the directory to set it aside. One whose links pass no
 * data at all gives way without asking, since it may not reach the directory.
 */
public final class Outliers {
    private static final Logger LOG = LoggerFactory.getLogger(Outliers.class);
    private static final long TIMING_EVERY_MILLIS = 60;
    private static final long PERIOD_NANOS = 590_000_000;

    /** Time for invited clients to move, and for their new node to say so. */
    private static final int PERIODS_PER_INVITATION = 3;

    private static final int FIRST_VERSION_WITH_ABSENCES = 7;
    private static final int FIRST_VERSION_WITH_SEGMENTS = 7;

    /** More than a jumbo frame. */
    private static final int PADDING_BYTES = 10 << 10;

    /** A node that has lately moved less in a second sends no padding, which so adds a tenth at most. */
    private static final long WORTH_PADDING_BYTES = 1 << 20;

    /** Until then, its code is still being compiled. */
    private static final long WARM_AFTER_MILLIS = 10_000;

    /** Twice the time between a busy node's ticks. */
    private static final long PROMPT_TICK_NANOS = 20_000_000;

    public final Troubles troubles;
    public final Uploads uploads = new Uploads();
    private final int self;
    private final long warmAt;
    private final NodeClock clock;
    private final Peers peers;
    private final Junctions junctions;
    private final Network network;
    private final SystemCalls systemCalls;
    private final Supplier<List<List<Integer>>> votersOfOwnGroups;
    private final ClientSpread spread;
    private final PulsedLinks links;
    private final DiskScore disk;
    private final RoundTrips bareTrips = new RoundTrips();
    private final RoundTrips paddedTrips = new RoundTrips();
    private final UploadPace intake = new UploadPace();
    private final OwnScore score = new OwnScore();
    private final Lag lag = new Lag();
    private final Map<Integer, Testimony> heard = new TreeMap<>();
    private ClusterMap map;
    private List<Integer> neighbours;
    private List<Integer> aside = List.of();
    private Map<Integer, Long> medianTrips = Map.of();
    /** Once it is warm, or a neighbour is. A node that has restarted must say at once that it lacks clients. */
    private boolean isWitness;

    private Contender contender = Contender.NONE;
    private boolean isAsking;
    private long nextTimingAt;
    private long unpulsedAt;
    private long periods;
    private long periodBeganNanos;
    private long tickedAtNanos;
    private long stalledNanos;
    private long bytesBefore;
    private long peakBytes;

    public Outliers(
            int self,
            ClusterMap map,
            NodeClock clock,
            Peers peers,
            Junctions junctions,
            Network network,
            Supplier<List<List<Integer>>> votersOfOwnGroups,
            SyncTimer syncs,
            Timing timing,
            SystemCalls systemCalls,
            Relays relays) {
        this.self = self;
        this.map = map;
        this.clock = clock;
        this.peers = peers;
        this.junctions = junctions;
        this.network = network;
        this.systemCalls = systemCalls;
        troubles = new Troubles(self, clock);
        this.votersOfOwnGroups = votersOfOwnGroups;
        spread = new ClientSpread(relays);
        neighbours = new Neighbours(map).of(self);
        links = new PulsedLinks(
                self, peer -> new PulsedLink(peer, peers, network, clock), () -> electorates(votersOfOwnGroups.get()));
        peers.useTrailer((peer, lane, packet, bytes) -> links.to(peer).ride(lane, packet, bytes));
        disk = new DiskScore(syncs, timing);
        unpulsedAt = clock.now();
        warmAt = clock.now() + WARM_AFTER_MILLIS;
        periodBeganNanos = tickedAtNanos = clock.nanos();
        reviewStanding();
    }

    /** A node with no replicas goes by the directory's. */
    private Electorates electorates(List<List<Integer>> own) {
        return new Electorates(own.isEmpty() ? List.of(map.nodesOf(Slots.DIRECTORY)) : own);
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
            case PULSE -> links.to(peer).onPulse(in);
            case PULSE_ECHO -> {
                PulsedLink.Echo echo = links.to(peer).onEcho(in);
                bareTrips.returned(peer, echo.bare(), clock.nanos());
                paddedTrips.returned(peer, echo.padded(), clock.nanos());
            }
            case UPLOADS -> uploads.read(in);
            case WAS_DOWN -> troubles.readAbsence(peer, in);
            case SEGMENTS -> {
                score.segments.add(peer, SegmentCounts.read(in));
                score.segments.addElsewhere(SegmentCounts.read(in));
            }
            default -> hear(peer, Testimony.read(in));
        }
    }

    private void hear(int neighbour, Testimony testimony) {
        heard.put(neighbour, testimony);
        if (clock.now() >= warmAt) {
            score.loss.hear(neighbour, testimony.bare());
        }
    }

    /** A peer's death closes the control lane. The others also close when they stall. */
    public void onLinkClosed(int peer, Lane lane) {
        if (lane == Lane.CONTROL) {
            troubles.noteClosedLink(peer, peers.lastHeard(peer));
        } else {
            links.to(peer).onClosed(lane);
        }
    }

    public List<Integer> neighbours() {
        return neighbours;
    }

    /** How many have left pulses unanswered for so long, or have sent no gossip for longer. */
    public long silentNeighbours(long millis) {
        long now = clock.now();
        long since = now - (now - unpulsedAt >= millis ? millis : peers.patience(SILENT_MILLIS));
        boolean wasRunning = since >= warmAt - WARM_AFTER_MILLIS;
        return neighbours.stream()
                .filter(node -> (wasRunning && peers.lastHeard(node) < since) || deafMillis(node) >= millis)
                .count();
    }

    /** Has the peer say something, without waking it from its rest. */
    public void hail(int peer) {
        links.to(peer).sendBare();
    }

    /** For how long the peer has been heard while it left hails unanswered. */
    public long deafMillis(int peer) {
        return peer == self ? 0 : links.to(peer).deafMillis();
    }

    public boolean isDiskSlow() {
        return disk.isOutlier();
    }

    /** The median round trip to each neighbour in the last period. Empty while the node rests. */
    public Map<Integer, Long> tripNanos() {
        return medianTrips;
    }

    public void noteUploads(boolean areUnderWay, long allBytes) {
        uploads.tick(clock.clusterTime(), intake.note(clock.nanos(), areUnderWay, allBytes), neighbours, peers);
    }

    public void tick(long now, boolean hasWork, boolean takesClients) {
        long nanos = clock.nanos();
        stalledNanos += hasWork ? Math.max(0, nanos - tickedAtNanos - PROMPT_TICK_NANOS) : 0;
        tickedAtNanos = nanos;
        if (now < nextTimingAt) {
            return;
        }
        nextTimingAt = now + TIMING_EVERY_MILLIS;
        boolean beginsPeriod = nanos - periodBeganNanos >= PERIOD_NANOS;
        if (beginsPeriod) {
            endPeriod(now, nanos, takesClients);
        }
        if (now < warmAt) {
            // A restart forgets why it stood aside. It takes work now, and not once a rollout is at later nodes.
            tellDirectory(Aside.NO);
        }
        links.review(now);
        reviewStanding();
        if (!hasWork || !isWitness) {
            unpulsedAt = now;
            return;
        }
        // In the largest clusters, bulk opens no link outside the grid.
        boolean pads = beginsPeriod && peakBytes >= WORTH_PADDING_BYTES && !junctions.areAlwaysTaken();
        for (int neighbour : neighbours) {
            if (now - peers.lastHeard(neighbour) < SILENT_MILLIS) {
                bareTrips.sent(neighbour, links.to(neighbour).sendBare());
                if (pads) {
                    paddedTrips.sent(neighbour, links.to(neighbour).sendPadded(PADDING_BYTES));
                }
            }
        }
    }

    private void reviewStanding() {
        // With nobody to take its clients, they would be sent to and fro, and never finish a long call.
        boolean isAside = map.isAside(self) && map.membersInService().stream().anyMatch(this::answers);
        peers.setHealth(new Health(links.faulty, links.proven, isAside || links.isToBlame, disk.wouldDelayElection()));
    }

    private boolean answers(Member member) {
        return clock.now() - peers.lastHeard(member.id()) < peers.patience(SILENT_MILLIS);
    }

    private void endPeriod(long now, long nanos, boolean takesClients) {
        long length = Math.max(1, nanos - periodBeganNanos);
        long bytes = (long) ((peers.bytesMoved() - bytesBefore) * 1e9 / length);
        peakBytes = Math.max(bytes, peakBytes - peakBytes / 64);
        long pace = intake.endPeriod(length) ? intake.bytesPerSecond : 0;
        links.endPeriod();
        disk.judge(heard.values());
        contender = heard.values().stream().map(Testimony::contender).reduce(contender, Contender::orLater);
        isWitness |= now >= warmAt || !heard.isEmpty();
        Map<Integer, Score> padded = testify(nanos, takesClients ? spread.clients() : -1);
        if (!medianTrips.isEmpty() && map.clusterVersion() >= FIRST_VERSION_WITH_SEGMENTS) {
            tellSegments();
        }
        if (now >= warmAt) {
            boolean wasSlow = score.verdict().isSlow();
            score.isHeir = votersOfOwnGroups.get().stream()
                    .flatMap(List::stream)
                    .anyMatch(node -> node != self && aside.contains(node));
            score.judge(heard.values(), padded.values(), (int) (100 * stalledNanos / length), bytes, pace, now);
            lag.endPeriod(
                    score.lagMillis(), score.losesSegments(), map.asideOf(self).isSlow());
            if (score.verdict().isSlow() && !wasSlow) {
                LOG.info("This node's round trips take about {} ms longer than others'", score.lagMillis());
            }
            if (score.verdict().isSlow() && !map.isAside(self)) {
                contender = new Contender(clock.clusterTime(), lag.millis());
            }
            tellDirectory(keepsItsPlace(now) ? map.asideOf(self) : score.verdict());
            LOG.debug("Moved {} bytes a second, stalled for {} ns, and heard {}", bytes, stalledNanos, heard);
        }
        noteTroubles();
        if (++periods % PERIODS_PER_INVITATION == 0 && takesClients) {
            heard.forEach(
                    (node, testimony) -> spread.evenOut(map.addressOf(node), testimony.clients(), neighbours.size()));
        }
        heard.clear();
        bytesBefore = peers.bytesMoved();
        periodBeganNanos = nanos;
        stalledNanos = 0;
    }

    private void noteTroubles() {
        neighbours.forEach(node -> troubles.noteIfSilent(node, peers.lastHeard(node)));
        aside.forEach(
                node -> troubles.noteUnlessJustBack(node, map.asideOf(node) == Aside.CORDONED ? "cordoned" : "slow"));
        troubles.noteOwnAbsence(this::listeners, peers);
    }

    /** The partners, which report the rounds of this node's groups. Under version 6 they would not understand. */
    private Stream<Integer> listeners() {
        return votersOfOwnGroups.get().stream()
                .flatMap(List::stream)
                .filter(node -> node != self && map.clusterVersion() >= FIRST_VERSION_WITH_ABSENCES)
                .distinct();
    }

    /** Returns the scores of the padded pulses. */
    private Map<Integer, Score> testify(long nanos, int clients) {
        Map<Integer, long[]> times = bareTrips.take(nanos);
        medianTrips = RoundTrips.medians(times);
        Map<Integer, Score> padded = RoundTrips.score(paddedTrips.take(nanos), medianTrips);
        RoundTrips.score(times, medianTrips).forEach((node, bare) -> {
            if (bare.ofYou().veryLate() >= 50) {
                troubles.noteUnlessJustBack(node, "slow");
            }
            new Testimony(
                            bare,
                            padded.getOrDefault(node, Score.PROMPT),
                            peakBytes,
                            intake.bytesPerSecond,
                            disk.peakMillis(),
                            clients,
                            contender)
                    .write(peers.begin(node, Lane.CONTROL, Topic.TESTIMONY));
        });
        return padded;
    }

    private void tellSegments() {
        Map<Integer, SegmentCounts> links = new TreeMap<>();
        medianTrips.keySet().forEach(node -> links.put(node, network.takeSegments(node)));
        SegmentCounts all = LostSegments.sum(links.values());
        links.forEach((node, link) -> {
            score.segments.add(node, link);
            all.minus(link).write(link.write(peers.begin(node, Lane.CONTROL, Topic.SEGMENTS)));
        });
    }

    private boolean wouldChange(Member listed, Aside verdict) {
        return listed.aside().isSlow()
                ? !verdict.isSlow() || lag.hasMovedFrom(listed.lagMillis())
                : verdict.isSlow() && new PlacesAside(map).admit(self, lag.millis());
    }

    /**
     * Weak machines look sound between their spells, or as soon as they have no work. So a holder stays while another node waits
     * for a place, unless it had one clear fault that has ended. A far slower node need not wait, since it displaces the holder.
     */
    private boolean keepsItsPlace(long now) {
        boolean isMended = lag.laggedWithoutWork() && !score.wasSlowBefore();
        return map.asideOf(self).isSlow()
                && contender.isWaiting(clock.clusterTime())
                && !isMended
                && score.wasBadLately(now);
    }

    private void tellDirectory(Aside verdict) {
        Member listed = map.member(self);
        if (!isAsking && listed != null && listed.judgesItself() && wouldChange(listed, verdict)) {
            isAsking = true;
            systemCalls.call(
                    SystemTypes.CLUSTER,
                    SystemTypes.objectOf(SystemTypes.CLUSTER),
                    Directory.STAND_ASIDE,
                    List.of(self, listed.changedAt(), verdict.name(), lag.millis()),
                    true,
                    _ -> isAsking = false);
        }
    }
}
