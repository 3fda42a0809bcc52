package io.muster.objects.tasks;

import static io.muster.objects.tasks.Schedule.NEVER;

import io.muster.objects.core.Context;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A running set's reservations, and its tries at committing them. A try takes all that there are, has an id of its own,
 * and is handed to one home, once. Only the current try can commit, and it ends if any of its reservations is freed.
 */
final class SetWaves {
    static final int PROGRESS = 23;
    static final int HOME = 24;
    static final int RESERVATION = 25;
    static final int RIVAL = 26;

    private static final long[] NONE = {};
    private static final long NO_WAITER = -1;

    /** How long a home may be silent. Lapses double both, or a slow cluster would never commit. */
    private static final long LEASE_MILLIS = 5000;

    private static final long AWAITED_LEASE_MILLIS = 1500;
    private static final int MOST_DOUBLINGS = 4;

    private static final int MOST_TRIES_FOR_ROOM = 3;
    private static final long ROOM_PAUSE_MILLIS = 100;

    /** An odd number, so that the ids of successive tries never meet. */
    private static final long ID_STEP = 0x1E37_79B9_7F4A_7C15L;

    final WaveClosing closing = new WaveClosing();

    private final Schedule schedule;
    private final List<Reservation> reservations = new ArrayList<>();
    private final Map<Long, Home> homes = new LinkedHashMap<>();

    /** The tasks of the calls that wait for others' reservations to end, by waiter. */
    private final Map<Long, long[]> rivals = new LinkedHashMap<>();

    private long lastNumber;
    private long lastTry;
    private long driver;
    private boolean gathering;
    private boolean writing;
    private boolean hasFailedToStage;
    private long pausedUntil;
    private int triesForRoom;
    private int doublings;
    private long rivalBytes;

    private record Home(long desk, long heardAt, long waiter) {}

    /** The seed sets this set's ids apart from those of other batches. */
    SetWaves(Schedule schedule, long seed) {
        this.schedule = schedule;
        lastTry = seed;
    }

    /** Adds a batch, none of whose tasks is won or reserved, to the desk's open reservation. Returns its number. */
    long reserve(long desk, int node, long batch, long[] tasks, Haste haste, long now) {
        Reservation open = held().filter(each -> each.desk == desk && each.lastTry == 0)
                .findFirst()
                .orElse(null);
        if (open == null) {
            open = new Reservation(++lastNumber, desk, node);
            reservations.add(open);
        }
        open.digest += batch;
        int leasesLeft = 0;
        for (long task : tasks) {
            open.tasks.add((int) task);
            leasesLeft += schedule.reserve((int) task, now);
        }
        closing.onReserved(allowsOverlap() ? haste : Haste.MUST_GO_ON, tasks.length, leasesLeft, now);
        homes.compute(desk, (key, home) -> new Home(desk, now, home == null ? NO_WAITER : home.waiter));
        return open.number;
    }

    /** Renews the desk's lease, and answers once there is news for it. */
    void attend(long desk, long[] numbers, Invocation call) {
        long[] unknown = Arrays.stream(numbers)
                .filter(number -> reservations.stream().noneMatch(each -> each.desk == desk && each.number == number))
                .toArray();
        Home before = homes.get(desk);
        boolean waits = before != null && unknown.length == 0 && !hasEnded(desk) && dueAt(call.now()) > call.now();
        homes.put(desk, new Home(desk, call.now(), waits ? call.park() : NO_WAITER));
        if (before != null && before.waiter != NO_WAITER) {
            call.wake(before.waiter, Values.result(List.of(NONE, NONE)));
        }
        if (!waits) {
            call.complete(takeNews(desk, unknown, call.now()));
        }
    }

    private boolean hasEnded(long desk) {
        return reservations.stream().anyMatch(each -> each.desk == desk && each.fate != null);
    }

    /** An ending is told once. A home that misses it later finds the reservation unknown, which is safe. */
    @SuppressWarnings("EnumOrdinal")
    private byte[] takeNews(long desk, long[] unknown, long now) {
        LongStream.Builder endings = LongStream.builder();
        Arrays.stream(unknown).forEach(number -> endings.add(number).add(Fate.FREED.ordinal()));
        for (Reservation each : reservations) {
            if (each.desk == desk && each.fate != null) {
                endings.add(each.number).add(each.fate.ordinal());
            }
        }
        reservations.removeIf(each -> each.desk == desk && each.fate != null);
        if (held().noneMatch(each -> each.desk == desk)) {
            homes.remove(desk);
        }
        return Values.result(List.of(beginTryIfDue(desk, now), endings.build().toArray()));
    }

    private void wake(Home home, Context context) {
        if (home.waiter != NO_WAITER) {
            homes.put(home.desk, new Home(home.desk, home.heardAt, NO_WAITER));
            context.wake(home.waiter, takeNews(home.desk, NONE, context.now()));
        }
    }

    /** Returns nothing, or the id of a try that the desk must drive, and each reservation's node, desk, number and digest. */
    long[] beginTryIfDue(long desk, long now) {
        if (!homes.containsKey(desk) || dueAt(now) > now) {
            return NONE;
        }
        closing.onClosed(schedule, now);
        lastTry = Math.max(1, (lastTry + ID_STEP) & Long.MAX_VALUE);
        driver = desk;
        gathering = true;
        LongStream.Builder order = LongStream.builder().add(lastTry);
        held().forEach(each -> {
            each.lastTry = lastTry;
            order.add(each.node).add(each.desk).add(each.number).add(each.digest);
        });
        return order.build().toArray();
    }

    private long dueAt(long now) {
        if (gathering || writing || schedule.reserved() == 0) {
            return NEVER;
        }
        boolean hasClosed = held().anyMatch(each -> each.lastTry != 0);
        return Math.max(pausedUntil, hasClosed ? now : closing.closeAt(schedule, now));
    }

    /** A worker that has gone on can neither send its writes another way nor be told why they failed, so it would repeat them for ever. */
    boolean allowsOverlap() {
        return !hasFailedToStage;
    }

    boolean isGathering(long id) {
        return gathering && id == lastTry;
    }

    /** Wins the tasks of the try that is gathering, and returns how many they are. */
    int commit(long now) {
        gathering = false;
        writing = true;
        triesForRoom = 0;
        doublings = Math.max(0, doublings - 1);
        int won = 0;
        for (Reservation each : held().filter(this::isInTry).toList()) {
            each.tasks.forEach(task -> schedule.win(task, now));
            won += each.tasks.size();
            each.tasks.clear();
        }
        return won;
    }

    void onApplied(long id) {
        if (writing && id == lastTry) {
            writing = false;
            held().filter(this::isInTry).forEach(each -> each.fate = Fate.WRITTEN);
        }
    }

    /** Waves that each staged a part of what they need pause apart, and the one that has tried more often goes first. */
    void giveUp(Setback setback, long[] lost, long now) {
        gathering = false;
        if (setback == Setback.LOST_SUMS) {
            free(each -> Arrays.stream(lost).anyMatch(number -> number == each.number), Fate.FREED, now);
        } else if (setback == Setback.NO_ROOM && ++triesForRoom < MOST_TRIES_FOR_ROOM) {
            pausedUntil = now + (MOST_TRIES_FOR_ROOM - triesForRoom) * ROOM_PAUSE_MILLIS + lastTry % ROOM_PAUSE_MILLIS;
        } else {
            triesForRoom = 0;
            hasFailedToStage = true;
            free(this::isInTry, Fate.UNSTAGED, now);
        }
    }

    /** Forgets a home, and frees what it has reserved unless that is committed. */
    void dismiss(long desk, Context context) {
        free(each -> each.desk == desk, Fate.FREED, context.now());
        Home home = homes.get(desk);
        if (home != null) {
            wake(home, context);
        }
        homes.remove(desk);
        reservations.removeIf(each -> each.desk == desk);
    }

    private void free(Predicate<Reservation> which, Fate fate, long now) {
        for (Reservation each : held().filter(which).toList()) {
            gathering &= !isInTry(each);
            each.tasks.forEach(task -> schedule.free(task, now));
            each.tasks.clear();
            each.fate = fate;
        }
    }

    /** Answers with those of the tasks that are won, once none is reserved or has writes on their way. */
    void awaitRivals(long[] tasks, Invocation call) {
        if (isUndecided(tasks)) {
            call.reserve(tasks.length <= 64 ? 0 : bytesOf(tasks));
            addRival(call.park(), tasks);
        } else {
            call.complete(wonOf(tasks));
        }
    }

    private boolean isUndecided(long[] tasks) {
        return Arrays.stream(tasks)
                .anyMatch(task -> schedule.isReserved((int) task) || (writing && schedule.isWon((int) task)));
    }

    private byte[] wonOf(long[] tasks) {
        return Values.result(
                Arrays.stream(tasks).filter(task -> schedule.isWon((int) task)).toArray());
    }

    private void addRival(long waiter, long[] tasks) {
        rivals.put(waiter, tasks);
        rivalBytes += bytesOf(tasks);
    }

    private void removeRival(long waiter) {
        long[] tasks = rivals.remove(waiter);
        rivalBytes -= tasks == null ? 0 : bytesOf(tasks);
    }

    private static long bytesOf(long[] tasks) {
        return 96 + (long) Long.BYTES * tasks.length;
    }

    /** Follows every change of the set, and wakes whoever it concerns. */
    void advance(Context context) {
        long now = context.now();
        for (Home silent :
                homes.values().stream().filter(home -> lapseAt(home) <= now).toList()) {
            dismiss(silent.desk, context);
            doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
        }
        closing.noteOffers(schedule, now);
        for (Reservation ended :
                reservations.stream().filter(each -> each.fate != null).toList()) {
            Home home = homes.get(ended.desk);
            if (home != null) {
                wake(home, context);
            }
        }
        if (dueAt(now) <= now) {
            attending().max(Comparator.comparingLong(Home::heardAt)).ifPresent(home -> wake(home, context));
        }
        for (var rival : rivals.entrySet().stream()
                .filter(each -> !isUndecided(each.getValue()))
                .toList()) {
            context.wake(rival.getKey(), wonOf(rival.getValue()));
            removeRival(rival.getKey());
        }
    }

    long advanceAt(long now) {
        long lapseAt = homes.values().stream().mapToLong(this::lapseAt).min().orElse(NEVER);
        return attending().findAny().isPresent() ? Math.min(lapseAt, dueAt(now)) : lapseAt;
    }

    private long lapseAt(Home home) {
        boolean awaited = (gathering && home.desk == driver) || !rivals.isEmpty();
        return home.heardAt + ((awaited ? AWAITED_LEASE_MILLIS : LEASE_MILLIS) << doublings);
    }

    private Stream<Home> attending() {
        return homes.values().stream().filter(home -> home.waiter != NO_WAITER);
    }

    private Stream<Reservation> held() {
        return reservations.stream().filter(each -> each.fate == null);
    }

    private boolean isInTry(Reservation reservation) {
        return reservation.lastTry == lastTry;
    }

    void withdraw(long waiter) {
        removeRival(waiter);
        homes.replaceAll((desk, home) -> home.waiter == waiter ? new Home(desk, home.heardAt, NO_WAITER) : home);
    }

    void shiftTimes(long millis) {
        homes.replaceAll((desk, home) -> new Home(desk, home.heardAt + millis, home.waiter));
        pausedUntil += millis;
        closing.shiftTimes(millis);
    }

    void save(RecordRuns records) {
        ByteWriter progress = new ByteWriter().varint(lastNumber).i64(lastTry).i64(driver);
        progress.bool(gathering).bool(writing).bool(hasFailedToStage);
        closing.write(progress.signed(pausedUntil).varint(triesForRoom).varint(doublings));
        records.add(PROGRESS, progress)
                .addNow(
                        HOME,
                        homes.values(),
                        (home, out) -> out.i64(home.desk).signed(home.heardAt).signed(home.waiter))
                .addNow(RESERVATION, reservations, Reservation::write)
                .addNow(
                        RIVAL,
                        rivals.entrySet(),
                        (rival, out) -> PackedLongs.write(out.varint(rival.getKey()), rival.getValue()));
    }

    void restore(int tag, ByteReader in) {
        switch (tag) {
            case HOME -> {
                Home home = new Home(in.i64(), in.signed(), in.signed());
                homes.put(home.desk, home);
            }
            case RESERVATION -> reservations.add(Reservation.read(in));
            case RIVAL -> addRival(in.varint(), PackedLongs.read(in));
            default -> {
                lastNumber = in.varint();
                lastTry = in.i64();
                driver = in.i64();
                gathering = in.bool();
                writing = in.bool();
                hasFailedToStage = in.bool();
                pausedUntil = in.signed();
                triesForRoom = in.natural();
                doublings = in.upTo(MOST_DOUBLINGS);
                closing.restore(in);
            }
        }
    }

    long bytes() {
        return 320 + 160L * (reservations.size() + homes.size()) + 24L * schedule.reserved() + rivalBytes;
    }
}
