package io.muster.node.link;

import io.muster.node.env.Lane;
import io.muster.node.env.Network;
import io.muster.node.env.NodeClock;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.List;

/**
 * Finds out, from end to end, whether the data and bulk lanes to one peer deliver. Now and then a packet carries a mark,
 * for which the peer sends a receipt. If that is late, the peer is asked on the control lane whether bytes are arriving.
 * Only its own word that none are counts against the link, so one that is slow, and a peer that is slow or gone, are never
 * blamed. After such a failure the link gets trials until one passes.
 */
final class LinkCheck {
    private static final long ASK_AFTER_MILLIS = 250;
    private static final long ASK_AGAIN_MILLIS = 1000;

    /** The first may be a loss that is over. The second replaces the connection, so the third is of a fresh one. */
    private static final int FAULTY_FAILURES = 3;

    /** Time for the news of a connection's closing, which would otherwise be held against the next trial. */
    private static final long DOUBTFUL_TRIAL_GAP_MILLIS = 100;

    /** Each failed trial closes a connection, which has calls sent again. */
    private static final long FAULTY_TRIAL_GAP_MILLIS = 2000;

    /** A lane that is only held up gets as long as routers give a slow primary, since to act on it has much sent again. */
    private static final long FAULTY_AFTER_MILLIS = 5000;

    private static final long SOUND_TRIAL_GAP_MILLIS = 3000;

    /** A peer that has fallen silent altogether is for elections and routers to deal with. */
    private static final long VERDICT_LASTS_MILLIS = 2000;

    /** More than any network puts in one packet. */
    private static final byte[] PADDING = new byte[64 << 10];

    private final int node;
    private final Peers peers;
    private final Network network;
    private final NodeClock clock;
    private final LaneMarks data = new LaneMarks(Lane.DATA);
    private final LaneMarks bulk = new LaneMarks(Lane.BULK);
    private final List<LaneMarks> lanes = List.of(data, bulk);
    private int failures;
    /** When the first mark that failed, or is on its way, was sent. */
    private long doubtedSince;

    private boolean faulty;
    private boolean onTrial;
    private long trialEndedAt;
    private long provenUntil;
    private long askAt;
    /** When the question that is unanswered was asked, or 0. */
    private long askedAt;

    private long answeredAt;
    private long accusedAt;
    private boolean peerIsFit;

    LinkCheck(int node, Peers peers, Network network, NodeClock clock) {
        this.node = node;
        this.peers = peers;
        this.network = network;
        this.clock = clock;
    }

    /** In either direction. */
    boolean isFaulty() {
        return (faulty && isRecent(answeredAt)) || isRecent(accusedAt);
    }

    /** Whether a trial has passed of late. */
    boolean isProven() {
        return clock.now() < provenUntil && !isFaulty();
    }

    /** As it last said, which it does often while the link is faulty. */
    boolean isPeerFit() {
        return peerIsFit;
    }

    /** Ends the packet with a mark, if one is due. */
    void markIfDue(Lane lane, ByteWriter packet, int packetBytes) {
        LaneMarks marks = marksOf(lane == Lane.BULK);
        if (failures == 0 && !onTrial && marks.takeTurn(packetBytes, clock.now())) {
            writeMark(packet.u8(Topic.MARK.code()), marks);
        }
    }

    /** With {@code mutual}, the peer is asked to try the other direction. */
    void tryIfDue(boolean mutual) {
        if (failures == 0 && !onTrial && clock.now() - trialEndedAt >= SOUND_TRIAL_GAP_MILLIS) {
            beginTrial(mutual);
        }
    }

    void tick(boolean selfIsFit) {
        if (failures == 0 && !isOwed()) {
            return;
        }
        long now = clock.now();
        long gap = faulty ? FAULTY_TRIAL_GAP_MILLIS : DOUBTFUL_TRIAL_GAP_MILLIS;
        if (failures > 0 && !onTrial && now - trialEndedAt >= gap) {
            beginTrial(false);
        }
        if (now >= askAt && (askedAt == 0 || peers.lastHeard(node) > askedAt)) {
            askedAt = now;
            askAt = now + peers.patience(ASK_AGAIN_MILLIS);
            peers.begin(node, Lane.CONTROL, Topic.ARRIVALS_WANTED)
                    .varint(now)
                    .bool(selfIsFit)
                    .bool(faulty);
        }
    }

    void onClosed(Lane lane) {
        marksOf(lane == Lane.BULK).onConnectionClosed();
    }

    void onMark(ByteReader in) {
        boolean isBulk = in.bool();
        LaneMarks marks = marksOf(isBulk);
        marks.received = in.varint();
        peers.begin(node, Lane.DATA, Topic.MARK_RECEIPT).bool(isBulk).varint(marks.received);
    }

    void onReceipt(ByteReader in) {
        marksOf(in.bool()).onArrival(in.varint());
        passIfAllArrived();
    }

    void onPadding(ByteReader in) {
        if (in.bool()) {
            tryIfDue(false);
        }
        in.skip(in.count());
    }

    void onArrivalsWanted(ByteReader in, boolean selfIsFit) {
        long question = in.varint();
        peerIsFit = in.bool();
        accusedAt = in.bool() ? clock.now() : 0;
        ByteWriter out =
                peers.begin(node, Lane.CONTROL, Topic.ARRIVALS).varint(question).bool(selfIsFit);
        lanes.forEach(marks -> out.varint(marks.received).varint(network.arrivals(node, marks.lane)));
    }

    void onArrivals(ByteReader in) {
        boolean awaited = in.varint() == askedAt;
        peerIsFit = in.bool();
        if (awaited) {
            askedAt = 0;
            answeredAt = clock.now();
            askAt = answeredAt + ASK_AFTER_MILLIS;
        }
        boolean failed = false;
        for (LaneMarks marks : lanes) {
            marks.onArrival(in.varint());
            long progress = in.varint();
            if (awaited && (onTrial || failures == 0) && marks.isStalledAt(progress)) {
                failed = true;
                if (failures > 0 && !marks.hasConnectionClosed()) {
                    network.reset(node, marks.lane); // The others are kept, since new ones may not be had.
                }
            }
        }
        if (failed) {
            fail();
        } else {
            passIfAllArrived();
        }
    }

    /** The data lane gets no padding, or a trial would hold up the small calls that still pass there. */
    private void beginTrial(boolean mutual) {
        onTrial = true;
        peers.begin(node, Lane.BULK, Topic.PADDING).bool(mutual);
        peers.writeBlob(new ByteReader(PADDING));
        lanes.forEach(marks -> writeMark(peers.begin(node, marks.lane, Topic.MARK), marks));
    }

    private void writeMark(ByteWriter out, LaneMarks marks) {
        if (failures == 0 && !isOwed()) {
            askedAt = 0;
            askAt = clock.now() + peers.patience(ASK_AFTER_MILLIS);
            doubtedSince = clock.now();
        }
        out.bool(marks.lane == Lane.BULK).varint(marks.next());
    }

    private void fail() {
        failures++;
        faulty = failures >= FAULTY_FAILURES && clock.now() - doubtedSince >= FAULTY_AFTER_MILLIS;
        provenUntil = 0;
        endTrial();
        if (faulty) {
            askAt = clock.now(); // So that the peer knows before this node acts on it.
        }
    }

    private void passIfAllArrived() {
        if (onTrial && !isOwed()) {
            failures = 0;
            faulty = false;
            provenUntil = clock.now() + 2 * SOUND_TRIAL_GAP_MILLIS;
            endTrial();
        }
    }

    private void endTrial() {
        onTrial = false;
        trialEndedAt = clock.now();
    }

    private boolean isOwed() {
        return data.isOwed() || bulk.isOwed();
    }

    private boolean isRecent(long time) {
        return clock.now() - time < peers.patience(VERDICT_LASTS_MILLIS);
    }

    private LaneMarks marksOf(boolean isBulk) {
        return isBulk ? bulk : data;
    }
}
