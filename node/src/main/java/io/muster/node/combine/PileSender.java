package io.muster.node.combine;

import io.muster.node.combine.HomePiles.News;
import io.muster.node.env.NodeClock;
import io.muster.node.pile.Adders;
import io.muster.node.pile.Pulls;
import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.PileNotice;
import io.muster.node.wire.PileNotice.Form;
import io.muster.node.wire.PileVerdict;
import io.muster.node.wire.Pledge;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees a node's {@link HomePiles} to their groups. A pile is due once its hold ends, or if it has none, once the pile before it is
 * settled. A small one is then sent, and any other is offered, and stays open until it is pulled. No total goes twice
 * unless its group has said that its members have not run. Owned by the node thread.
 */
public final class PileSender {
    private static final int MOST_HEAD_BYTES = 128;

    /** A finished pile gains nothing by staying at home, so it is sent unasked up to so many times the least bulk. */
    private static final int FINISHED_BULKS = 4;

    private static final long SCAN_MILLIS = 10;
    private static final long SLOW_MILLIS = 100;

    /** Known losses are dealt with at once. An offer or a probe guards against the rest, at gaps that double. */
    private static final long FIRST_REMINDER_MILLIS = 1000;

    private static final long LAST_REMINDER_MILLIS = 4000;

    /** While memory is short, a group that is silent for this long loses its piles, or it would stop the others. */
    private static final long GIVE_UP_MILLIS = 1500;

    /** The node's ways to the groups. */
    public interface Routes {
        int groupOf(int slot);

        void forward(CallSection notices);

        /** These groups are slow to answer, and may have other primaries. */
        void check(int[] groups);

        /** How much a group can take unasked from each node. It is 0 where junctions should add it up, which takes a pull. */
        long unaskedBytes();
    }

    private enum Stage {
        /** For its cohort, for the pile before it, or for an adder. */
        WAITING,
        /** It has a copy, whose record is being looked for. */
        PROBING,
        OFFERING,
        SENT
    }

    private static final class Trip {
        final HomePile pile;
        Stage stage = Stage.WAITING;
        boolean isDoubtful;
        boolean isHurried;
        boolean goesApart;
        boolean wasSent;

        /** Whether it was sent unasked among bulk, and nothing has been heard of it since. */
        boolean mayBeOnBulkLane;

        /** Its primary may be holding the offer, and would overlook the parties of a total that came unasked. */
        boolean wasOffered;

        /** Whether it may wait for other homes. Once its hold has ended that is said only once, so a reminder ends the wait. */
        boolean isFinished;

        boolean isAhead;
        int group;
        long unaskedBytes;
        long dueAt;
        long remindAt;
        long reminderGap = FIRST_REMINDER_MILLIS;

        /** Since when its group has been silent or has put it off, or 0. */
        long stuckSince;

        final List<Trip> successors = new ArrayList<>(0);

        Trip(HomePile pile) {
            this.pile = pile;
            goesApart = pile.isAlone();
        }

        PileNotice notice(Form form, Payload envelope, PileNotice.@Nullable Parties parties) {
            Cohort cohort = pile.kin.cohort();
            int fleet = cohort != null && (isFinished || isAhead) ? cohort.fleet() : PileNotice.UNFINISHED;
            return new PileNotice(
                    form,
                    pile.id,
                    pile.targetHash,
                    goesApart,
                    pile.hasOneLayout,
                    pile.bytes(),
                    envelope,
                    fleet,
                    parties);
        }
    }

    /** What one group is told in a turn. */
    private static final class Letter {
        final List<Pledge> pledges = new ArrayList<>(0);
        final Map<HomePile, PileNotice> notices = new LinkedHashMap<>();
        long totalBytes;
        boolean followsBulk;

        CallSection encode(int group) {
            ByteWriter out = new ByteWriter(Math.toIntExact(totalBytes + MOST_HEAD_BYTES * (1L + notices.size())));
            out.list(pledges, pledge -> pledge.write(out));
            notices.forEach((pile, notice) ->
                    notice.write(out, notice.form() == Form.TOTAL ? () -> pile.closeInto(out) : () -> {}));
            CallSection.Rest leftOut = followsBulk ? new CallSection.Rest(Payload.BULK_BYTES, false) : null;
            return new CallSection(group, Envelopes.Kind.COMBINED, leftOut, out.array(), 0, out.size());
        }
    }

    private final class HeldTrips implements CohortHolds.Sender {
        @Override
        public void onAhead(HomePile pile) {
            Trip trip = trips.get(pile.id);
            if (trip.stage == Stage.WAITING) {
                trip.isAhead = true;
                counters.count(PathEvent.COMBINED_CALLS_AHEAD);
                offer(trip);
            }
        }

        @Override
        public void onHoldEnded(HomePile pile, boolean isFinished) {
            Trip trip = trips.get(pile.id);
            if (trip.stage == Stage.WAITING || (trip.stage == Stage.OFFERING && !isFinished)) {
                trip.isFinished = isFinished;
                offer(trip);
            }
            trip.isAhead = false;
        }

        @Override
        public void pledge(int group, Pledge pledge) {
            letterTo(group).pledges.add(pledge);
        }
    }

    private final HomePiles piles;
    private final Routes routes;
    private final Adders adders;
    private final NodeClock clock;
    private final PathCounters counters;
    private final Long2ObjectMap<Trip> trips = new Long2ObjectLinkedOpenHashMap<>();
    private final HeldTrips heldTrips = new HeldTrips();
    private final CohortHolds holds;
    private final Int2ObjectMap<Letter> letters = new Int2ObjectLinkedOpenHashMap<>();
    private final Set<Trip> toTell = new LinkedHashSet<>();

    /** For each group, what has been sent without its asking and is not settled. */
    private final Int2LongOpenHashMap unaskedBytes = new Int2LongOpenHashMap();

    private long nextScanAt;

    public PileSender(HomePiles piles, Routes routes, Adders adders, NodeClock clock, PathCounters counters) {
        this.piles = piles;
        this.routes = routes;
        this.adders = adders;
        this.clock = clock;
        this.counters = counters;
        holds = new CohortHolds(piles, heldTrips, routes::groupOf);
    }

    public void turn() {
        holds.beginTurn();
        takeNews();
        holds.endTurn(clock.nanos());
        if (!trips.isEmpty() && clock.now() >= nextScanAt) {
            nextScanAt = clock.now() + SCAN_MILLIS + trips.size() / 100;
            scan(clock.now());
        }
        if (!toTell.isEmpty() || !letters.isEmpty()) {
            tellGroups();
        }
    }

    /** As of the last turn. */
    public long nanosUntilDue() {
        return toTell.isEmpty() ? holds.nanosUntilDue() : 0;
    }

    /** The group has a new primary, or the link to it was broken. */
    public void remind(int group) {
        for (Trip trip : trips.values()) {
            if (trip.group == group && trip.stage != Stage.WAITING) {
                toTell.add(trip);
            }
        }
    }

    public void onVerdicts(ByteReader in) {
        while (in.hasMore()) {
            Trip trip = trips.get(in.i64());
            PileVerdict verdict = PileVerdict.read(in);
            if (trip != null && trip.stage != Stage.WAITING) {
                onVerdict(trip, verdict);
            }
        }
    }

    /** A primary or its junction pulls the piles with these ids. Those that have gone are left out. */
    public void serve(byte[] ids, Consumer<@Nullable Payload> answer) {
        List<Trip> pulled = new ArrayList<>();
        long bytes = 0;
        for (ByteReader in = new ByteReader(ids); in.hasMore(); ) {
            Trip trip = trips.get(in.i64());
            if (trip != null) {
                trip.stage = Stage.SENT;
                trip.stuckSince = 0;
                trip.remindAt = clock.now() + trip.reminderGap;
                pulled.add(trip);
                bytes += trip.pile.bytes();
            }
        }
        adders.run(
                bytes,
                () -> {
                    answer.accept(close(pulled));
                    return pulled;
                },
                _ -> pulled.forEach(this::onPulled));
    }

    /** The primary would add up those of one target anyway. One that the answer has no room for is offered again after its probe. */
    private static Payload close(List<Trip> pulled) {
        Map<HomePile.Kin, HomePile> firsts = new HashMap<>();
        for (Trip trip : pulled) {
            HomePile pile = trip.pile;
            if (!pile.isClosed()) {
                HomePile first =
                        firsts.putIfAbsent(new HomePile.Kin(pile.kin.target(), null, pile.kin.areCopies()), pile);
                if (first != null && pile.isOfRound()) {
                    pile.addTo(first);
                }
            }
        }
        List<Payload> envelopes = new ArrayList<>(pulled.size());
        long room = Pulls.MOST_ANSWER_BYTES;
        for (Trip trip : pulled) {
            Payload envelope = trip.pile.close();
            if (envelope.length() <= room) {
                envelopes.add(envelope);
                room -= envelope.length();
            }
        }
        return Payload.join(envelopes);
    }

    private void onPulled(Trip trip) {
        // The members of a sum that has outgrown a packet find no record, and in the end travel alone.
        if (trip.pile.isAddedToAnother() || trip.pile.bytes() > Pulls.MOST_ANSWER_BYTES) {
            end(trip);
        } else {
            counters.count(PathEvent.COMBINED_CALLS_PULLED);
            countSent(trip);
        }
    }

    private void takeNews() {
        for (News next; (next = piles.news.poll()) != null; ) {
            Trip trip = trips.get(next.pile().id);
            if (trip == null && !next.pile().hasEnded()) {
                begin(next);
            } else if (trip != null && trip.pile.hasOrphan && holds.remove(trip.pile)) {
                heldTrips.onHoldEnded(trip.pile, false);
            } else if (trip != null && trip.stage == Stage.OFFERING) {
                toTell.add(trip);
            }
        }
    }

    private void begin(News opened) {
        Trip trip = new Trip(opened.pile());
        trips.put(trip.pile.id, trip);
        trip.isDoubtful = opened.isDoubtful();
        Cohort cohort = trip.pile.kin.cohort();
        if (trip.pile.kin.areCopies()) {
            offer(trip);
            trip.stage = Stage.PROBING;
        } else if (cohort != null) {
            holds.add(trip.pile, cohort);
        } else {
            follow(trip, opened.before());
        }
    }

    /**
     * So a key's piles grow with its load and with the time that its group takes, and a lone call does not wait.
     * A large one waits in its primary's line instead, where a copy of one of its members can find it.
     */
    private void follow(Trip trip, @Nullable HomePile before) {
        Trip ahead = before != null && before.isClosed() ? trips.get(before.id) : null;
        if (ahead == null || trip.pile.bytes() >= adders.bulkBytes()) {
            offer(trip);
        } else {
            ahead.successors.add(trip);
        }
    }

    private void offer(Trip trip) {
        trip.dueAt = trip.stage == Stage.WAITING ? clock.now() : trip.dueAt;
        trip.stage = Stage.OFFERING;
        toTell.add(trip);
    }

    private void hurry(Trip trip) {
        if (!trip.isHurried && trip.stage == Stage.OFFERING && trip.pile.isOfRound()) {
            toTell.add(trip);
        }
        trip.isHurried = true;
    }

    private void onVerdict(Trip trip, PileVerdict verdict) {
        long now = clock.now();
        trip.stuckSince = verdict != PileVerdict.LATER ? 0 : trip.stuckSince == 0 ? now : trip.stuckSince;
        trip.mayBeOnBulkLane = false;
        switch (verdict) {
            case SETTLED -> {
                if (!trip.pile.wasResent() && !trip.pile.isOfRound()) {
                    piles.cohorts.observeTrip(now - trip.dueAt);
                }
                end(trip);
            }
            case WANTED_APART -> {
                trip.goesApart = true;
                toTell.add(trip); // A probe finds a member that has run, without the total's going again.
            }
            case WANTED -> {
                boolean asksIfNew = trip.pile.isOfRound() && trip.pile.bytes() >= adders.bulkBytes();
                if (trip.stage == Stage.PROBING && !asksIfNew) {
                    trip.stage = Stage.WAITING;
                    toTell.remove(trip);
                    joinKin(trip);
                } else {
                    offer(trip);
                }
            }
            case LATER ->
                trip.remindAt = now + Math.clamp((now - trip.dueAt) / 2, SCAN_MILLIS, FIRST_REMINDER_MILLIS / 2);
            case NEW_PARTY -> {
                if (trip.isDoubtful && trip.stage == Stage.OFFERING) {
                    joinKin(trip);
                }
            }
            case NOTED -> {}
        }
    }

    /** Its call is no repeat, so it is added to the open pile of its kin, or becomes that. */
    private void joinKin(Trip trip) {
        trip.isDoubtful = false;
        HomePile pile = trip.pile;
        HomePile open = piles.latest.get(pile.kin);
        if (open == null || open.isClosed()) {
            becomeLatest(trip);
            return;
        }
        adders.run(pile.bytes() + open.bytes(), () -> pile.addTo(open), added -> {
            if (added) {
                piles.noteParties(open);
                end(trip);
            } else {
                becomeLatest(trip);
            }
        });
    }

    private void becomeLatest(Trip trip) {
        HomePile before = trip.pile.isClosed() ? null : piles.latest.put(trip.pile.kin, trip.pile);
        if (trip.stage == Stage.WAITING) {
            follow(trip, before);
        }
    }

    private void end(Trip trip) {
        if (trips.remove(trip.pile.id) != null) {
            trip.pile.settle();
            piles.latest.remove(trip.pile.kin, trip.pile);
            toTell.remove(trip);
            holds.remove(trip.pile);
            setUnasked(trip, 0);
            trip.successors.forEach(this::offer);
        }
    }

    private void scan(long now) {
        boolean isShort = piles.memory.isShort();
        IntSet slowGroups = new IntOpenHashSet(0);
        for (Trip trip : List.copyOf(trips.values())) {
            if (trip.stage == Stage.WAITING || toTell.contains(trip)) {
                continue;
            }
            if (isShort && trip.stuckSince != 0 && now - trip.stuckSince >= GIVE_UP_MILLIS) {
                trip.pile.noteResent(); // It may yet run. Its members find out by themselves.
                end(trip);
                continue;
            }
            if (isShort) {
                hurry(trip);
            }
            if (now - trip.dueAt >= SLOW_MILLIS || trip.stuckSince != 0) {
                slowGroups.add(trip.group);
            }
            if (now >= trip.remindAt || trip.group != routes.groupOf(trip.pile.slot)) {
                trip.reminderGap = trip.stuckSince == 0
                        ? Math.min(2 * trip.reminderGap, LAST_REMINDER_MILLIS)
                        : FIRST_REMINDER_MILLIS;
                trip.stuckSince = trip.stuckSince == 0 ? now : trip.stuckSince;
                toTell.add(trip);
            }
        }
        routes.check(slowGroups.toIntArray());
    }

    private void tellGroups() {
        toTell.forEach(trip -> setUnasked(trip, 0));
        for (Trip trip : toTell) {
            trip.group = routes.groupOf(trip.pile.slot);
            trip.remindAt = clock.now() + trip.reminderGap;
            PileNotice notice = maySendUnasked(trip) ? send(trip) : noticeOf(trip);
            trip.isFinished = false;
            if (!trip.pile.isAddedToAnother()) { // Asked afterwards, as an adder may take its members meanwhile.
                Letter letter = letterTo(trip.group);
                letter.notices.put(trip.pile, notice);
                letter.followsBulk |= trip.mayBeOnBulkLane;
                letter.totalBytes += trip.unaskedBytes;
            }
        }
        for (Trip trip : toTell) {
            trip.mayBeOnBulkLane |= trip.unaskedBytes > 0 && Payload.isBulk(letterTo(trip.group).totalBytes);
        }
        toTell.clear();
        letters.forEach(this::tell);
        letters.clear();
    }

    private Letter letterTo(int group) {
        return letters.computeIfAbsent(group, _ -> new Letter());
    }

    private void tell(int group, Letter letter) {
        adders.run(letter.totalBytes, () -> letter.encode(group), routes::forward);
    }

    /** While its group is busy, a pile that could still grow is better offered. */
    private boolean maySendUnasked(Trip trip) {
        long largest = (trip.isFinished ? FINISHED_BULKS : 1) * adders.bulkBytes();
        long most = trip.isFinished ? routes.unaskedBytes() : Math.min(routes.unaskedBytes(), largest);
        return trip.stage == Stage.OFFERING
                && !trip.isDoubtful
                && !trip.wasOffered
                && trip.pile.bytes() < largest
                && unaskedBytes.get(trip.group) < most;
    }

    private PileNotice send(Trip trip) {
        trip.stage = Stage.SENT;
        setUnasked(trip, trip.pile.bytes());
        countSent(trip);
        return trip.notice(Form.TOTAL, Payload.EMPTY, trip.pile.parties(true, false));
    }

    private static PileNotice noticeOf(Trip trip) {
        HomePile pile = trip.pile;
        if (trip.stage == Stage.SENT) {
            pile.noteResent();
        }
        if (trip.stage != Stage.OFFERING) {
            return trip.notice(Form.PROBE, pile.probe(), null);
        }
        trip.wasOffered = true;
        pile.isNews = false; // Before the parties are read, so that none is missed.
        return trip.notice(Form.OFFER, Payload.EMPTY, pile.parties(trip.isHurried, trip.isDoubtful));
    }

    private void countSent(Trip trip) {
        counters.count(trip.wasSent ? PathEvent.COMBINED_CALLS_RESENT : PathEvent.COMBINED_CALLS_SENT);
        if (trip.wasSent) {
            trip.pile.noteResent();
        }
        trip.wasSent = true;
    }

    private void setUnasked(Trip trip, long bytes) {
        if (bytes != trip.unaskedBytes) {
            unaskedBytes.addTo(trip.group, bytes - trip.unaskedBytes);
            trip.unaskedBytes = bytes;
        }
    }
}
