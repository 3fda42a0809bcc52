package io.muster.objects.tasks;

import static io.muster.objects.tasks.Schedule.NEVER;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.LongPredicate;

/**
 * Who holds the parts of a team's level, and when one may move: once its holder has gone, or has kept the level waiting for as
 * long as a load takes. So no wait costs more than twice what the best choice would have. See journal/teams.md.
 */
final class Holdings {
    static final int PROGRESS = 46;
    static final int SEAT = 47;

    private static final int SEAT_BYTES = 320;
    private static final int KEPT_BYTES = 128;

    /** How long the idle workers with the fewest parts have to take one that moves. They may be dead. */
    private static final long FIRST_PICK_MILLIS = 500;

    private final Unclaimed unclaimed;
    private final Pace pace;
    private final Map<Long, Seat> seats = new LinkedHashMap<>();

    /** For whom each unclaimed task is kept. */
    private final Map<Integer, Seat> keepers = new HashMap<>();

    /** No holder of these is expected, beyond those that have come. */
    private BitSet vacant = new BitSet();

    /** The tasks whose latest attempts began with a load. */
    private BitSet loading = new BitSet();

    private long beganAt;
    private long loadMillisTotal;
    private long loadReports;
    private long firstPickEndsAt = NEVER;
    private long nextMoveAt = NEVER;
    private long heldParts;

    Holdings(Unclaimed unclaimed, Pace pace, long now) {
        this.unclaimed = unclaimed;
        this.pace = pace;
        beganAt = now;
    }

    /** The most that a worker's first claim adds. */
    static long bytesFor(Claim claim, int count) {
        return emptyBytes(count) + SEAT_BYTES + (KEPT_BYTES + Long.BYTES) * (partsIn(claim).length + 1L);
    }

    private static long[] partsIn(Claim claim) {
        return claim.team() == null ? new long[0] : Objects.requireNonNull(claim.hint());
    }

    boolean isSeated(long worker) {
        return seats.containsKey(worker);
    }

    /** A worker that is of no team holds nothing. */
    Seat seatFor(Claim claim, long now) {
        TeamTerms team = claim.team();
        Seat seat = seats.get(claim.worker());
        if (seat == null) {
            seat = new Seat(claim.worker(), team == null ? 0 : team.room(), claim.leaseMillis(), partsIn(claim));
            for (long part : seat.parts) {
                if (unclaimed.contains(part) && !keepers.containsKey((int) part)) {
                    seat.due.add((int) part);
                }
            }
            add(seat);
            if (team != null) {
                seat.queuedSince = now - team.waitedMillis();
                takeOver(team);
            }
        }
        seat.claimedAt = now;
        noteLoad(team == null ? 0 : team.loadMillis());
        return seat;
    }

    private void add(Seat seat) {
        seats.put(seat.worker, seat);
        seat.due.forEach(task -> keepers.put(task, seat));
        heldParts += seat.parts.length;
    }

    private void takeOver(TeamTerms team) {
        vacant.or(team.handover().vacant().get(0, unclaimed.count()));
        if (team.isFirstLevel()) {
            vacant.set(0, unclaimed.count());
        }
        if (loadReports == 0) {
            noteLoad(team.handover().loadMillis());
        }
    }

    private void noteLoad(long millis) {
        if (millis > 0 && loadMillisTotal < Long.MAX_VALUE / 2) {
            loadMillisTotal += millis;
            loadReports++;
        }
    }

    /** Where no worker has told of a load, each task has had one. */
    private long loadMillis() {
        return loadReports == 0 ? pace.meanMillis() : loadMillisTotal / loadReports;
    }

    private long patienceMillis() {
        return Math.max(loadMillis(), Pace.forClaimsMillis(unclaimed.count()));
    }

    /** By how much more than in other sets an attempt at the task must be late, before another begins. */
    long extraPatienceMillis(int task) {
        return patienceMillis() + (loading.get(task) ? loadMillis() : 0);
    }

    /** An unclaimed task that costs the worker no load, even if it is kept for a busier holder. */
    OptionalInt ownTask(Seat seat) {
        return seat.due.isEmpty()
                ? Arrays.stream(seat.parts)
                        .filter(unclaimed::contains)
                        .mapToInt(part -> (int) part)
                        .findFirst()
                : OptionalInt.of(seat.due.iterator().next());
    }

    /** An unclaimed task whose part may move to the worker. */
    OptionalInt movableTask(Seat taker, long now) {
        OptionalInt unkept = unclaimed.stream()
                .filter(task -> !keepers.containsKey(task) && unkeptMovesAt(task) <= now)
                .findFirst();
        if (unkept.isPresent() || keepers.isEmpty()) {
            return unkept;
        }
        Seat busiest = null;
        for (Seat keeper : seats.values()) {
            if (movesAt(keeper, shareIfRoom(taker)) <= now && (busiest == null || keeper.share() > busiest.share())) {
                busiest = keeper;
            }
        }
        return busiest == null
                ? OptionalInt.empty()
                : OptionalInt.of(busiest.due.iterator().next());
    }

    private long unkeptMovesAt(int task) {
        return beganAt + (vacant.get(task) ? 0 : patienceMillis());
    }

    private static long shareIfRoom(Seat seat) {
        return seat.hasRoom() ? seat.share() : Integer.MAX_VALUE;
    }

    /** A keeper that is on time gives up a task only if that makes the shares more even. */
    private long movesAt(Seat keeper, long takersShare) {
        if (keeper.due.isEmpty()) {
            return NEVER;
        }
        long lateAt =
                Math.max(keeper.claimedAt + pace.lateAfterMillis(keeper.leaseMillis), pace.stalledAt(seats.size()));
        return patienceMillis() + (keeper.share() >= takersShare + 2 ? Math.min(lateAt, keeper.queuedSince) : lateAt);
    }

    /** Whether a part that moves may go to this worker, which it may not while idle ones with fewer parts are being woken. */
    boolean hasPick(Seat seat, long now) {
        if (seat.share() == 0
                || seats.values().stream().noneMatch(other -> other.isIdle && other.share() < seat.share())) {
            return true;
        }
        firstPickEndsAt = Math.min(firstPickEndsAt, now + FIRST_PICK_MILLIS);
        return now >= firstPickEndsAt;
    }

    void onGrant(Seat seat, List<OpenTask> tasks) {
        seat.isIdle = tasks.isEmpty();
        heldParts -= seat.parts.length;
        for (OpenTask task : tasks) {
            loading.set(task.index, !seat.holds(task.index));
            nextMoveAt = loading.get(task.index) ? NEVER : nextMoveAt;
            seat.use(task.index);
            seat.granted++;
        }
        heldParts += seat.parts.length;
    }

    void onTaken(int task) {
        Seat keeper = keepers.remove(task);
        if (keeper != null) {
            keeper.due.remove(task);
        }
    }

    /** If the worker comes back, its next claim says again what it holds. */
    void vacate(long worker) {
        Seat seat = seats.remove(worker);
        if (seat != null) {
            heldParts -= seat.parts.length;
            for (int task : seat.due) {
                keepers.remove(task);
                vacant.set(task);
            }
        }
    }

    void review(LongPredicate hasLapsed, boolean hasOffers, long now) {
        seats.keySet().stream().filter(hasLapsed::test).toList().forEach(this::vacate);
        long leastShare = seats.values().stream()
                .filter(seat -> seat.isIdle)
                .mapToLong(Holdings::shareIfRoom)
                .min()
                .orElse(Integer.MAX_VALUE);
        nextMoveAt = unclaimed.stream()
                .filter(task -> !keepers.containsKey(task))
                .mapToLong(this::unkeptMovesAt)
                .min()
                .orElse(NEVER);
        seats.values().forEach(keeper -> nextMoveAt = Math.min(nextMoveAt, movesAt(keeper, leastShare)));
        firstPickEndsAt = hasOffers || nextMoveAt <= now ? firstPickEndsAt : NEVER;
    }

    /** When an idle worker may have an unclaimed task, as of the last review. */
    long nextMoveAt() {
        return nextMoveAt;
    }

    Handover handover() {
        BitSet unheld = new BitSet();
        unheld.set(0, unclaimed.count());
        seats.values().stream()
                .flatMapToLong(seat -> Arrays.stream(seat.parts))
                .filter(part -> part >= 0 && part < unclaimed.count())
                .forEach(part -> unheld.clear((int) part));
        return new Handover(loadMillis(), unheld);
    }

    void shiftTimes(long millis) {
        beganAt += millis;
        firstPickEndsAt = nextMoveAt = NEVER;
        for (Seat seat : seats.values()) {
            seat.queuedSince += millis;
            seat.claimedAt += millis;
        }
    }

    void save(RecordRuns records) {
        ByteWriter progress =
                new ByteWriter().signed(beganAt).i64(firstPickEndsAt).i64(nextMoveAt);
        progress.varint(loadMillisTotal)
                .varint(loadReports)
                .blob(vacant.toByteArray())
                .blob(loading.toByteArray());
        records.add(PROGRESS, progress).addNow(SEAT, seats.values(), Seat::write);
    }

    void restore(int tag, ByteReader in) {
        if (tag == SEAT) {
            add(Seat.read(in));
            return;
        }
        beganAt = in.signed();
        firstPickEndsAt = in.i64();
        nextMoveAt = in.i64();
        loadMillisTotal = in.varint();
        loadReports = in.varint();
        vacant = BitSet.valueOf(in.blob());
        loading = BitSet.valueOf(in.blob());
    }

    private static long emptyBytes(int count) {
        return 480L + count / 2;
    }

    long bytes() {
        return emptyBytes(unclaimed.count())
                + (long) SEAT_BYTES * seats.size()
                + (long) KEPT_BYTES * keepers.size()
                + Long.BYTES * heldParts;
    }
}
