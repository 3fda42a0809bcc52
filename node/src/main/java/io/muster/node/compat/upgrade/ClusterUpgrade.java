package io.muster.node.compat.upgrade;

import io.muster.node.compat.upgrade.UpgradeMessage.Greeting;
import io.muster.node.compat.upgrade.UpgradeMessage.Poll;
import io.muster.node.compat.upgrade.UpgradeMessage.Report;
import io.muster.node.env.Lane;
import io.muster.node.env.Network;
import io.muster.node.env.NodeClock;
import io.muster.node.env.NodeEnvironment;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.node.status.UpgradeStatus;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.state.compat.evidence.HalfDoneWorkers;
import io.muster.storage.Store;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in an upgrade. On trial, nodes elect, level their logs and compare their replicas, but serve nothing. Once
 * every member is ready, one of them commits its own folder, and that verdict spreads. Owned by the node's thread.
 */
public final class ClusterUpgrade {
    static final String UNDER_WAY = "is under way";

    private static final Logger LOG = LoggerFactory.getLogger(ClusterUpgrade.class);
    private static final long GREETING_MILLIS = 250;
    private static final long LOG_MILLIS = 3000;
    private static final int WORKERS_IN_NOTICE = 20;

    private final int self;
    private final NodeClock clock;
    private final Peers peers;
    private final Network network;
    private final TrialFindings findings;
    private final Supplier<ClusterMap> map;
    private final Standing standing;
    private final TrialGate gate;
    private final RollCall rollCall;

    /** The addresses of the peers that must be told why their packets are dropped. */
    private final Map<Integer, String> toGreet = new TreeMap<>();

    private final Set<Integer> turnedAway = new TreeSet<>();
    private String summary = UNDER_WAY;
    private String loggedSummary = UNDER_WAY;
    private long nextGreetingAt;
    private long nextLogAt;
    private boolean owesKeysInDoubt;
    private String keysInDoubt = "";

    public ClusterUpgrade(
            NodeEnvironment outside,
            Store.Contents contents,
            NodeClock clock,
            Peers peers,
            TrialFindings findings,
            Supplier<ClusterMap> map) {
        this.clock = clock;
        this.peers = peers;
        this.findings = findings;
        this.map = map;
        self = outside.self().id();
        network = outside.network();
        standing = new Standing(self, outside.trial());
        gate = new TrialGate(standing, outside.store(), contents);
        rollCall = new RollCall(self, map, gate, outside.trial().earlierRelease(), clock.now());
        nextLogAt = clock.now() + LOG_MILLIS;
        owesKeysInDoubt = standing.isUndecided();
        if (standing.isUndecided()) {
            LOG.info(
                    "Upgrading from release {}, whose files stay as they are until every member is ready",
                    outside.trial().earlierRelease());
        }
    }

    /** Puts where this node stands before the rest of each packet's header. */
    public Peers.Header before(Peers.Header rest) {
        return new Peers.Header() {
            @Override
            public void write(int node, ByteWriter packet) {
                if (node != self) {
                    gate.writeHeader(node, packet);
                }
                rest.write(node, packet);
            }

            @Override
            public ByteWriter writeWatermarks(ByteWriter out, Collection<Integer> nodes) {
                return rest.writeWatermarks(out, nodes);
            }
        };
    }

    /** Reads where the sender stands, and returns whether the rest of its packet may be read. */
    public boolean admits(int peer, String address, ByteReader packet) {
        if (peer != self && !gate.admits(peer, address, packet)) {
            toGreet.put(peer, address);
            if (standing.trial.isOn()) {
                turnedAway.add(peer);
            }
            return false;
        }
        if (!turnedAway.isEmpty() && !standing.trial.isOn()) {
            turnedAway.forEach(network::reset); // They send their calls again only when a link breaks.
            turnedAway.clear();
        }
        return true;
    }

    public void onMessage(int from, UpgradeMessage message) {
        refuseIfUnsound();
        if (standing.isUndecided()) {
            switch (message) {
                case Poll poll -> answer(from, poll);
                case Report report -> commitIfAllAreIn(rollCall.onReport(from, report, clock.now()));
                case Greeting _ -> {}
            }
        }
    }

    /** Comes between applying entries and working on snapshots, which would hide what the entries showed. */
    public void refuseIfUnsound() {
        String fault = standing.isUndecided() ? findings.fault() : null;
        if (fault != null) {
            refuse(fault);
        }
    }

    private void refuse(String fault) {
        standing.refuse(
                ("%1$s. No folder has been changed, so release %2$s still starts on them. Restore a backup that it"
                                + " took into a new cluster of this release, or use `muster salvage` if you can get none")
                        .formatted(fault, standing.trial.earlierRelease()));
    }

    public void tick(long now) {
        if (!toGreet.isEmpty() && now >= nextGreetingAt) {
            nextGreetingAt = now + GREETING_MILLIS;
            toGreet.forEach((peer, address) -> peers.sendTo(peer, address, Topic.UPGRADE, new Greeting()::write));
            toGreet.clear();
        }
        if (!standing.isUndecided()) {
            reportKeysInDoubt();
            return;
        }
        Poll poll = rollCall.takeDuePoll(now);
        if (poll != null) {
            map.get().members().forEach(member -> poll.write(peers.ask(member.id(), Lane.CONTROL, Topic.UPGRADE)));
        }
        if (now >= nextLogAt && !progress().equals(loggedSummary)) {
            nextLogAt = now + LOG_MILLIS;
            loggedSummary = progress();
            LOG.warn("The upgrade {}", loggedSummary);
        }
    }

    private String progress() {
        return standing.lacksRoom()
                ? "waits for room on the disk of " + map.get().addressOf(self)
                : summary;
    }

    private void reportKeysInDoubt() {
        if (owesKeysInDoubt) {
            owesKeysInDoubt = false;
            keysInDoubt = KeysInDoubt.report(
                    findings.keysInDoubt(), String.valueOf(map.get().addressOf(self)));
        }
    }

    public UpgradeStatus status() {
        if (!standing.isUndecided()) {
            reportKeysInDoubt();
        }
        String stage = standing.refusal() != null ? UpgradeStatus.REFUSED + standing.refusal() : progress();
        return new UpgradeStatus(standing.trial.isOn() ? "the upgrade " + stage : "", standing.notice(), keysInDoubt);
    }

    /** Null, unless the cluster has been upgraded without this folder. */
    public @Nullable String mustStopBecause() {
        return standing.mustStopBecause();
    }

    private void answer(int asker, Poll poll) {
        rollCall.onPollFrom(asker, clock.now());
        summary = poll.summary();
        if (owesKeysInDoubt && findings.obstacle().isEmpty()) {
            reportKeysInDoubt(); // A node that dies in its commit would never get to it.
            if (findings.hasContestedKey()) {
                refuse(
                        "the log does not say which of two compare-and-sets release 0.5.0 made after a min or max of zeros");
                return;
            }
        }
        HalfDoneWorkers workers = poll.decisive() ? findings.workersInShareOf(self) : new HalfDoneWorkers();
        new Report(
                        poll.askedAt(),
                        standing.trial.id(),
                        standing.trial.lastOldSegment(),
                        map.get().version(),
                        findings.obstacle(),
                        workers)
                .write(peers.begin(asker, poll.decisive() ? Lane.BULK : Lane.CONTROL, Topic.UPGRADE));
    }

    private void commitIfAllAreIn(Map<Integer, Report> reports) {
        if (reports.isEmpty()) {
            return;
        }
        TrialIds trials = new TrialIds();
        Map<Integer, Long> lastOldSegments = new TreeMap<>();
        HalfDoneWorkers workers = new HalfDoneWorkers();
        reports.forEach((node, report) -> {
            trials.put(node, report.trial());
            lastOldSegments.put(node, report.lastOldSegment());
            workers.addAll(report.workers());
        });
        workers.names()
                .forEach(name -> LOG.warn("Client {} is past its last checkpoint, and cannot be run again", name));
        standing.obey(new UpgradeVerdict(trials, noticeOf(workers), lastOldSegments), "this node");
        reports.keySet().forEach(node -> new Greeting().write(peers.begin(node, Lane.CONTROL, Topic.UPGRADE)));
    }

    private String noticeOf(HalfDoneWorkers workers) {
        List<String> names = workers.names();
        if (names.isEmpty() && !workers.isCutShort()) {
            return "";
        }
        int shown = Math.min(names.size(), WORKERS_IN_NOTICE);
        return "named clients that made calls after their last checkpoint under the earlier release get EXPIRED if they run again: "
                + String.join(", ", names.subList(0, shown))
                + (names.size() > shown
                        ? " and %d more, which the log of %s lists"
                                .formatted(names.size() - shown, map.get().addressOf(self))
                        : "")
                + (workers.isCutShort() ? " (there are too many to look at all)" : "");
    }
}
