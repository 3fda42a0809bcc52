package io.muster.node.outlier;

import io.muster.node.env.Lane;
import io.muster.node.env.Network;
import io.muster.node.env.NodeClock;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.List;

/**
 * The pulses between this node and one peer. Each echo says, for every lane, which pulse came last and whether any bytes are
 * arriving. A period counts against the link only if a pulse is overdue and the peer itself says that none are, so a link
 * that is slow, and a peer that is slow or gone, are never called faulty.
 */
final class PulsedLink {
    /** A longer silence is for elections and routers to deal with. */
    static final long SILENT_MILLIS = 2000;

    private static final long RIDE_EVERY_MILLIS = 1000;
    private static final long OVERDUE_MILLIS = 250;

    /** A network that loses only large packets passes anything smaller, so each size carries pulses of its own. */
    private static final int SMALL_BYTES = 1200;

    /** A trial that fails closes its connection, which has calls sent again. */
    private static final int PERIODS_PER_TRIAL = 4;

    /** The second trial has a fresh connection. That also takes as long as routers give a slow primary. */
    private static final int FAULTY_PERIODS = 2 * PERIODS_PER_TRIAL;

    private static final long SOUND_TRIAL_GAP_MILLIS = 3000;

    /** More than any network puts in one packet. */
    private static final byte[] PADDING = new byte[64 << 10];

    final int node;
    private final Peers peers;
    private final Network network;
    private final NodeClock clock;
    private final Track data = new Track(Lane.DATA);
    private final Track bulk = new Track(Lane.BULK);
    private final List<Track> tracks = List.of(data, bulk);
    /** The control pulse whose echo decides this period. Periods are counted, and not time, so that a pause costs only one. */
    private long question;

    private long askedAt;
    private int stalledPeriods;
    private boolean onTrial;
    private long provenAt;
    private long answeredAt;
    private long accusedAt;
    private boolean awaitsEcho;
    private long unechoedSince;
    private long lastBareAt;
    boolean isSelfFit = true;
    boolean isPeerFit;

    /** One lane, on which at most one pulse is awaited. A pulse is known by the time at which it was sent. */
    private static final class Track {
        final Lane lane;
        long sent;
        long received;
        boolean isOwed;
        /** What arrives from now on is on another connection, and says nothing for the pulse. */
        boolean hasClosed;

        long arrivals;
        long nextSmallRideAt;
        long nextLargeRideAt;

        Track(Lane lane) {
            this.lane = lane;
        }
    }

    /** The pulses that an echo says came last. */
    record Echo(long bare, long padded) {}

    PulsedLink(int node, Peers peers, Network network, NodeClock clock) {
        this.node = node;
        this.peers = peers;
        this.network = network;
        this.clock = clock;
    }

    /** In either direction. */
    boolean isFaulty() {
        return (stalledPeriods >= FAULTY_PERIODS && isRecent(answeredAt)) || isRecent(accusedAt);
    }

    boolean isProven() {
        return clock.now() - provenAt < 2 * SOUND_TRIAL_GAP_MILLIS && stalledPeriods == 0 && !isFaulty();
    }

    boolean isHeard() {
        return isRecent(peers.lastHeard(node));
    }

    /** For how long the peer has gone on speaking, while pulse after pulse got no echo. */
    long deafMillis() {
        return isUnechoed() ? Math.min(peers.lastHeard(node), lastBareAt) - unechoedSince : 0;
    }

    /** After a gap, as when this node was paused or had no cause to ask, earlier pulses say nothing of the link. */
    private boolean isUnechoed() {
        return awaitsEcho && clock.now() - lastBareAt < peers.patience(2 * OVERDUE_MILLIS);
    }

    long sendBare() {
        unechoedSince = isUnechoed() ? unechoedSince : clock.now();
        lastBareAt = clock.now();
        awaitsEcho = true;
        return send(Lane.CONTROL, 0, false);
    }

    /** Returns the pulse that the bulk lane now owes, which may be an earlier one. */
    long sendPadded(int bytes) {
        return bulk.isOwed ? bulk.sent : send(Lane.BULK, bytes, false);
    }

    /** Ends a packet of work with a pulse, if one is due. So every lane in use is watched, with the work as its padding. */
    void ride(Lane lane, ByteWriter packet, int packetBytes) {
        Track track = trackOf(lane);
        boolean isLarge = packetBytes > SMALL_BYTES;
        if (!track.isOwed && !onTrial && clock.now() >= (isLarge ? track.nextLargeRideAt : track.nextSmallRideAt)) {
            track.nextSmallRideAt = clock.now() + RIDE_EVERY_MILLIS;
            track.nextLargeRideAt = isLarge ? track.nextSmallRideAt : track.nextLargeRideAt;
            write(packet.u8(Topic.PULSE.code()), lane, false);
            packet.varint(0);
        }
    }

    /** With {@code mutual}, the peer is asked to try the other direction. */
    void tryIfDue(boolean mutual) {
        if (!onTrial && clock.now() - provenAt >= SOUND_TRIAL_GAP_MILLIS) {
            beginTrial(mutual);
        }
    }

    void endPeriod() {
        long overdue = clock.nanos() - peers.patience(OVERDUE_MILLIS) * 1_000_000;
        boolean isInDoubt = onTrial || tracks.stream().anyMatch(track -> track.isOwed && track.sent <= overdue);
        if (isInDoubt && (question == 0 || peers.lastHeard(node) > askedAt)) { // A peer that is gone is left alone.
            question = sendBare();
            askedAt = clock.now();
        }
    }

    void onPulse(ByteReader in) {
        Lane lane = in.bool() ? Lane.CONTROL : in.bool() ? Lane.BULK : Lane.DATA;
        long pulse = in.i64();
        if (lane == Lane.CONTROL) {
            isPeerFit = in.bool();
            accusedAt = in.bool() ? clock.now() : 0;
        } else {
            trackOf(lane).received = pulse;
            if (in.bool()) {
                tryIfDue(false);
            }
        }
        int padding = in.count();
        in.skip(padding);
        // A pulse that rode on work must open no further connection.
        ByteWriter echo = peers.begin(
                        node, lane == Lane.CONTROL || padding > 0 ? Lane.CONTROL : Lane.DATA, Topic.PULSE_ECHO)
                .bool(lane == Lane.CONTROL)
                .i64(pulse)
                .bool(isSelfFit);
        tracks.forEach(track -> echo.i64(track.received).varint(network.arrivals(node, track.lane)));
    }

    Echo onEcho(ByteReader in) {
        awaitsEcho = false;
        boolean isBare = in.bool();
        long pulse = in.i64();
        isPeerFit = in.bool();
        boolean decides = isBare && pulse == question;
        boolean isStalled = false;
        long received = 0;
        for (Track track : tracks) {
            received = in.i64();
            track.isOwed &= received != track.sent;
            long arrivals = in.varint();
            isStalled |= decides && judge(track, arrivals);
        }
        if (decides) {
            question = 0;
            answeredAt = clock.now();
        }
        if (isStalled) {
            onStalledPeriod();
        } else if (onTrial && !data.isOwed && !bulk.isOwed) {
            onTrial = false;
            stalledPeriods = 0;
            provenAt = clock.now();
        }
        return new Echo(isBare ? pulse : 0, received);
    }

    /** Returns whether the lane has stalled. If its trial is then over, it alone is closed, as new connections may not be had. */
    private boolean judge(Track track, long arrivals) {
        boolean isStalled = track.isOwed && (track.hasClosed || arrivals == track.arrivals);
        track.arrivals = track.isOwed ? arrivals : -1;
        if (isStalled && !track.hasClosed && (stalledPeriods + 1) % PERIODS_PER_TRIAL == 0) {
            track.hasClosed = true;
            network.reset(node, track.lane);
        }
        return isStalled;
    }

    private void onStalledPeriod() {
        if (++stalledPeriods % PERIODS_PER_TRIAL == 1) {
            beginTrial(false);
        } else if (stalledPeriods == FAULTY_PERIODS) {
            sendBare(); // So that the peer knows before this node acts on it.
        }
    }

    /** The data lane gets no padding, or a trial would hold up the small calls that still pass there. */
    private void beginTrial(boolean mutual) {
        onTrial = true;
        send(Lane.DATA, 0, false);
        send(Lane.BULK, PADDING.length, mutual);
    }

    private long send(Lane lane, int padding, boolean mutual) {
        long pulse = write(peers.begin(node, lane, Topic.PULSE), lane, mutual);
        peers.writeBlob(new ByteReader(PADDING, 0, padding));
        return pulse;
    }

    private long write(ByteWriter out, Lane lane, boolean mutual) {
        long pulse = clock.nanos();
        if (lane == Lane.CONTROL) {
            out.bool(true).i64(pulse).bool(isSelfFit).bool(stalledPeriods >= FAULTY_PERIODS);
        } else {
            out.bool(false).bool(lane == Lane.BULK).i64(pulse).bool(mutual);
            Track track = trackOf(lane);
            track.arrivals = track.isOwed ? track.arrivals : -1;
            track.sent = pulse;
            track.isOwed = true;
            track.hasClosed = false;
        }
        return pulse;
    }

    void onClosed(Lane lane) {
        trackOf(lane).hasClosed = true;
    }

    private boolean isRecent(long time) {
        return clock.now() - time < peers.patience(SILENT_MILLIS);
    }

    private Track trackOf(Lane lane) {
        return lane == Lane.BULK ? bulk : data;
    }
}
