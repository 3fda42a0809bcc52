package io.muster.objects.tasks;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Latecomers;
import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which worker gets which task, and knows which tasks have been won. Claims and wins take constant time. What
 * has lapsed or is late is found by a review of all open tasks, which is made only when something may be due.
 */
final class Schedule {
    static final long NEVER = Long.MAX_VALUE;

    static final int PROGRESS = 9;
    private static final int TAKEN = 10;
    private static final int TASK = 11;
    private static final int LEASE = 12;
    private static final int OFFERED = 13;
    private static final int SPARE = 19;
    private static final int RESTING = 27;

    private static final int DEFAULT_MAX_ATTEMPTS = 10;
    private static final int MAX_OPEN = 1_000_000;
    private static final int MAX_LISTED = 1000;

    /** A claim passes over no more than this many tasks that its worker may not have. */
    private static final int MOST_PASSED_OVER = 64;

    /** How long the worker of a freed task has to send its attempt again, before another runs it. */
    private static final long RESEND_MILLIS = 1000;

    private static final int REVIEWED_PER_MILLI = 200;
    private static final long LEAST_REVIEW_INTERVAL_MILLIS = 10;

    final Latecomers latecomers = new Latecomers();
    private final Unclaimed unclaimed;
    private final TaskLeases taskLeases = new TaskLeases();
    private final Tracebacks tracebacks = new Tracebacks();
    private final TaskShares shares = new TaskShares();
    private final Pace pace = new Pace();

    /** The open tasks that wanted another attempt at the last review. */
    private final Set<Integer> offered = new LinkedHashSet<>();

    /** Null unless the set is a team's level. */
    private @Nullable Holdings holdings;

    private boolean duplicates = true;
    private int maxAttempts = DEFAULT_MAX_ATTEMPTS;
    private long reviewAt = NEVER;
    private int reserved;

    /** A task has used up its attempts. The message is for the set's driver. */
    static final class Hopeless extends Exception {
        private static final long serialVersionUID = 1;

        Hopeless(OpenTask task) {
            super(task.verdict(), null, false, false);
        }
    }

    Schedule(int count) {
        unclaimed = new Unclaimed(count);
    }

    /** For a set of format 2, which handed out its tasks in order. */
    static Schedule withWon(int count, int end) {
        Schedule schedule = new Schedule(count);
        schedule.unclaimed.takeAllBelow(end);
        schedule.reviewAt = 0;
        return schedule;
    }

    int unclaimed() {
        return unclaimed.size();
    }

    boolean isWon(int task) {
        return !unclaimed.contains(task) && taskLeases.task(task) == null;
    }

    boolean isReserved(int task) {
        OpenTask open = reserved == 0 ? null : taskLeases.task(task);
        return open != null && open.isReserved();
    }

    int reserved() {
        return reserved;
    }

    int liveLeases() {
        return taskLeases.liveLeases();
    }

    boolean hasOffers() {
        return !offered.isEmpty();
    }

    long meanMillis() {
        return pace.meanMillis();
    }

    long graceMillis() {
        return pace.graceMillis(unclaimed());
    }

    /** When an attempt that began then is late, once some task has finished. */
    long lateAt(long startAt) {
        return Math.max(startAt + pace.lateAfterMillis(0), stalledAt());
    }

    private long stalledAt() {
        return pace.stalledAt(taskLeases.tasks().size() - reserved);
    }

    boolean isWorking(long worker) {
        Lease lease = taskLeases.leaseOf(worker);
        return lease != null && !lease.lapsed;
    }

    /** The task that a worker is at, which must be {@link #isWorking}. */
    int taskOf(long worker) {
        return Objects.requireNonNull(taskLeases.leaseOf(worker)).tasks.get(0).index;
    }

    /** The most that granting these claims adds. */
    long bytesFor(List<Claim> claims) {
        long wanted = claims.stream().mapToLong(Claim::tasks).sum();
        long holders =
                claims.stream().mapToLong(claim -> claim.holder().length()).sum();
        long tasks = Math.min(wanted, (long) unclaimed() + offered.size());
        long seats = claims.stream()
                .filter(claim -> holdings == null ? claim.team() != null : !holdings.isSeated(claim.worker()))
                .mapToLong(claim -> Holdings.bytesFor(claim, unclaimed.count()))
                .sum();
        long leases = (OpenTask.BYTES + 64) * tasks + OpenTask.BYTES * Math.min(tasks, claims.size()) + 2 * holders;
        return seats + (tasks == 0 ? 0 : leases);
    }

    /** A worker that still holds tasks cannot have heard of them, so it is given the same again. */
    List<OpenTask> grant(Claim claim, LogRules rules, long now) throws Hopeless {
        duplicates &= claim.duplicates();
        maxAttempts = claim.maxAttempts() == 0 ? maxAttempts : claim.maxAttempts();
        if (holdings == null && claim.team() != null) {
            holdings = new Holdings(unclaimed, pace, now);
        }
        Seat seat = holdings == null ? null : holdings.seatFor(claim, now);
        Lease held = taskLeases.leaseOf(claim.worker());
        if (held != null) {
            renew(held, now);
            return held.tasks;
        }
        Lease lease = new Lease(claim.worker(), claim.holder(), claim.leaseMillis(), now);
        lease.announced = rules.blamesOnlyAnnouncedTasks() ? Lease.NO_TASK : Lease.ANY_TASK;
        if (holdings != null && seat != null) {
            pickForTeam(lease, claim, holdings, seat, now);
        } else {
            pickByHint(lease, claim, rules, now);
        }
        if (!lease.tasks.isEmpty()) {
            taskLeases.add(lease);
            for (OpenTask task : lease.tasks) {
                task.attempts++;
                task.grantedAt = now;
            }
            reviewAt = Math.min(reviewAt, Math.min(lease.expiry, wantedAt(lease.tasks.get(0))));
        }
        return lease.tasks;
    }

    private void pickForTeam(Lease lease, Claim claim, Holdings team, Seat seat, long now) throws Hopeless {
        OptionalInt own = team.ownTask(seat);
        OptionalInt task = own.isPresent() ? own : team.movableTask(seat, now);
        if (own.isPresent() || ((task.isPresent() || hasOffers()) && team.hasPick(seat, now))) {
            if (task.isPresent()) {
                lease.add(open(task.getAsInt()));
            } else {
                addOffered(lease, claim, now);
            }
        }
        team.onGrant(seat, lease.tasks);
        reviewSoon(now);
    }

    private void pickByHint(Lease lease, Claim claim, LogRules rules, long now) throws Hopeless {
        int room = Math.min(claim.tasks(), MAX_OPEN - taskLeases.tasks().size());
        long[] hint = claim.hint();
        boolean isThrough =
                hint != null && claim.proven() && Arrays.stream(hint).noneMatch(unclaimed::contains);
        int surplus = isThrough && room > 0 ? shares.takeSurplus(claim.worker(), unclaimed::contains) : TaskShares.NONE;
        if (surplus != TaskShares.NONE) {
            lease.add(open(surplus));
        } else {
            unclaimed.pick(claim, room, pace, now, index -> lease.add(open(index)));
        }
        if (hint != null && !claim.proven() && !lease.tasks.isEmpty() && rules.hasWaves()) {
            shares.onFirstClaim(claim.worker(), hint);
        }
        if (lease.tasks.isEmpty() && !offered.isEmpty()) {
            addOffered(lease, claim, now);
        }
    }

    /**
     * Whether a worker must announce this task of its lease before it begins, so that the attempt counts even if the task kills
     * it at once. That costs a call, so a task's first holder is spared it, unless the set allows few attempts.
     */
    boolean needsAnnouncing(OpenTask task) {
        return task.leases.size() > 1 || task.mayHaveKilled || maxAttempts < DEFAULT_MAX_ATTEMPTS;
    }

    /** A task that has failed or is running elsewhere goes alone, so that no others are stuck behind it. */
    private void addOffered(Lease lease, Claim claim, long now) throws Hopeless {
        Iterator<Integer> indices = offered.iterator();
        for (int passed = 0; indices.hasNext() && passed < MOST_PASSED_OVER && lease.tasks.size() < claim.tasks(); ) {
            OpenTask task = taskLeases.task(indices.next());
            if (task == null || wantedAt(task) > now) {
                indices.remove();
                reviewSoon(now);
                continue;
            }
            if (task.failures() >= maxAttempts) {
                lease.tasks.forEach(taken -> taken.leases.remove(lease)); // The schedule outlasts a halt.
                throw new Hopeless(task);
            }
            boolean alone = task.failures() > 0 || !task.leases.isEmpty();
            if ((alone && !lease.tasks.isEmpty()) || !task.mayGoTo(claim, liveLeases() > 0, now)) {
                passed++;
                continue;
            }
            indices.remove();
            lease.add(task);
            if (alone) {
                return;
            }
        }
    }

    OpenTask open(int index) {
        take(index);
        return taskLeases.open(new OpenTask(index));
    }

    private void take(int index) {
        unclaimed.take(index);
        if (holdings != null) {
            holdings.onTaken(index);
        }
    }

    /** When the task should get another attempt. Each holder beyond two makes the wait four times as long. */
    private long wantedAt(OpenTask task) {
        int holders = task.liveLeases();
        if (holders == 0) {
            return task.retryAt();
        }
        if (!duplicates) {
            return NEVER;
        }
        long leaseMillis = task.leases.get(task.leases.size() - 1).millis;
        long patience =
                pace.lateAfterMillis(leaseMillis) + (holdings == null ? 0 : holdings.extraPatienceMillis(task.index));
        long lateAt = task.grantedAt + (patience << (2 * Math.min(Math.max(0, holders - 2), 8)));
        return Math.max(Math.max(task.retryAt(), lateAt), stalledAt());
    }

    /** How long ago the earliest of these tasks was handed out, of those that are open. */
    long greatestAge(long[] tasks, long now) {
        long age = 0;
        for (long index : tasks) {
            OpenTask task = taskLeases.task((int) index);
            age = task == null ? age : Math.max(age, now - task.grantedAt);
        }
        return age;
    }

    void win(int index, long now) {
        OpenTask task = taskLeases.task(index);
        if (task == null) {
            take(index);
            return;
        }
        if (task.isReserved()) {
            reserved--;
        } else {
            noteFinished(task, now);
        }
        taskLeases.close(task);
    }

    /** The task counts as finished, though that may be undone. Returns how many of its leases have other tasks. */
    int reserve(int index, long now) {
        OpenTask task = taskLeases.task(index);
        if (task == null) {
            task = open(index);
            task.grantedAt = now;
        }
        noteFinished(task, now);
        int leasesLeft = 0;
        for (Lease lease : task.leases) {
            if (lease.tasks.size() > 1) {
                lease.tasks.get(1).grantedAt = now; // Or each wait for a wave would lengthen the next.
                leasesLeft++;
            }
        }
        taskLeases.takeFromLeases(task);
        rest(index, NEVER);
        return leasesLeft;
    }

    /** Undoes a reservation, which is no failure of the task. */
    void free(int index, long now) {
        reserved--;
        rest(index, now + RESEND_MILLIS);
        reviewSoon(now);
    }

    private void rest(int index, long until) {
        Objects.requireNonNull(taskLeases.task(index)).restsUntil = until;
        reserved += until == NEVER ? 1 : 0;
    }

    private void noteFinished(OpenTask task, long now) {
        long finished = (long) unclaimed.taken() - taskLeases.tasks().size() + reserved;
        task.noteFinishIn(latecomers, finished + 1, unclaimed.taken() + (long) unclaimed.size(), now);
        if (task.attempts == 1) {
            pace.onProgress(now);
        }
        pace.add(now - task.grantedAt);
        if (!offered.isEmpty()) {
            offered.remove(task.index);
        }
        reviewSoon(now); // The others may be late by the new pace.
    }

    /** A batch was refused for another task's sake, and attempts that had arrived in time must come again. */
    void onSentBack(long now) {
        pace.onProgress(now);
    }

    /** Returns whether the worker holds any of these tasks. It keeps alive no lease that it has not heard of. */
    boolean renew(long worker, long[] tasks, long now) {
        Lease lease = taskLeases.leaseOf(worker);
        boolean known = lease != null && Arrays.stream(tasks).anyMatch(task -> task == lease.tasks.get(0).index);
        if (lease != null && known) {
            lease.announce(tasks[0]);
            renew(lease, now);
        }
        return known;
    }

    /**
     * While writes are being made, a worker whose tasks are won may be waiting for them, with next tasks that it has yet
     * to hear of. Returns whether these are all won, so that it goes on renewing.
     */
    boolean renewAfter(long worker, long[] tasks, long now) {
        boolean allWon = Arrays.stream(tasks).allMatch(task -> isWon((int) task));
        Lease lease = taskLeases.leaseOf(worker);
        if (lease != null && allWon) {
            renew(lease, now);
        }
        return allWon;
    }

    /**
     * Whether a worker is at its last task and may yet win it, even with no lease, as after a wave has reserved it. It must
     * then go on renewing, since its home claims its next tasks while the writes are made.
     */
    boolean mayYetWin(long[] tasks) {
        return tasks.length == 1 && taskLeases.task((int) tasks[0]) != null;
    }

    /** Gives a worker that has done a task a lease on it, whoever else has one. Returns false unless the task is open. */
    boolean hold(Lease wanted, int index, long now) {
        OpenTask task = taskLeases.task(index);
        if (task == null || task.isReserved()) {
            return task != null;
        }
        Lease held = taskLeases.leaseOf(wanted.worker);
        if (held != null && held.tasks.contains(task)) {
            held.announce(index);
            renew(held, now);
        } else {
            endLease(wanted.worker, now);
            wanted.add(task);
            taskLeases.add(wanted);
            task.attempts++;
            task.grantedAt = now;
            reviewSoon(now);
        }
        return true;
    }

    private void renew(Lease lease, long now) {
        if (lease.lapsed) {
            reviewSoon(now);
        }
        taskLeases.renew(lease, now);
    }

    /** The worker's loop has ended. */
    void release(long worker, long now) {
        vacate(worker, now);
        endLease(worker, now);
    }

    /** The worker gives up its parts, but may yet finish the task that it is at. */
    void vacate(long worker, long now) {
        if (holdings != null) {
            holdings.vacate(worker);
            reviewSoon(now);
        }
    }

    /** The worker's process is gone, so its lease lapses now. */
    void forfeit(long worker, long now) {
        vacate(worker, now);
        if (isWorking(worker)) {
            Objects.requireNonNull(taskLeases.leaseOf(worker)).expiry = now;
            reviewSoon(now);
        }
    }

    /** Null unless the set is a team's level. */
    byte @Nullable [] handover() {
        return holdings == null ? null : holdings.handover().toBytes();
    }

    private void endLease(long worker, long now) {
        Lease lease = taskLeases.leaseOf(worker);
        if (lease != null) {
            taskLeases.end(lease);
            lease.tasks.stream().filter(task -> wantedAt(task) <= now).forEach(task -> offered.add(task.index));
            reviewSoon(now);
        }
    }

    void fail(long worker, int index, String error, String traceback, long now) throws Hopeless {
        Lease lease = taskLeases.leaseOf(worker);
        OpenTask task = isReserved(index) ? null : taskLeases.task(index);
        if (task != null) {
            taskLeases.fail(task, lease == null ? "" : lease.holder, error, now);
            tracebacks.put(index, traceback);
            reviewSoon(now);
        }
        release(worker, now);
        if (task != null && task.failures() >= maxAttempts) {
            throw new Hopeless(task);
        }
    }

    List<Map<String, Object>> failures() {
        return taskLeases.tasks().stream()
                .filter(task -> task.failures() > 0)
                .sorted(Comparator.comparingInt((OpenTask task) -> -task.failures())
                        .thenComparingInt(task -> task.index))
                .limit(MAX_LISTED)
                .map(task -> task.describeFailure(tracebacks.of(task.index)))
                .toList();
    }

    /** Every worker has been told to stop, so its lease ends too. */
    void forgiveFailures(long now) {
        for (OpenTask task : List.copyOf(taskLeases.tasks())) {
            List.copyOf(task.leases).forEach(taskLeases::end);
            task.forgiveErrors();
            tracebacks.put(task.index, "");
        }
        reviewAt = now;
    }

    long reviewAt() {
        return reviewAt;
    }

    void reviewIfDue(long now) {
        if (now < reviewAt) {
            return;
        }
        long next = taskLeases.expire(now);
        List<OpenTask> wanted = new ArrayList<>();
        for (OpenTask task : taskLeases.tasks()) {
            long at = wantedAt(task);
            if (at <= now) {
                wanted.add(task);
            } else {
                next = Math.min(next, at);
            }
        }
        // Failures go last, so that a task which kills its workers cannot hold up all the others.
        wanted.sort(Comparator.comparingInt(OpenTask::liveLeases).thenComparingInt(OpenTask::failures));
        offered.clear();
        wanted.forEach(task -> offered.add(task.index));
        if (holdings != null) {
            holdings.review(worker -> taskLeases.leaseOf(worker) != null && !isWorking(worker), hasOffers(), now);
        }
        reviewAt = Math.max(next, now + reviewInterval());
    }

    private void reviewSoon(long now) {
        reviewAt = Math.min(reviewAt, now + reviewInterval());
    }

    private long reviewInterval() {
        return LEAST_REVIEW_INTERVAL_MILLIS + taskLeases.tasks().size() / REVIEWED_PER_MILLI;
    }

    /** When idle workers should claim again, if no review comes first. */
    long workAt(long now) {
        if (hasOffers()) {
            return now;
        }
        if (holdings != null) {
            return holdings.nextMoveAt();
        }
        return taskLeases.tasks().size() < MAX_OPEN ? unclaimed.availableAt(now) : NEVER;
    }

    /** How many idle workers should. All of a team's do, since a node cannot tell which of them may have a part. */
    long available(long now) {
        return holdings != null ? Integer.MAX_VALUE : offered.size() + unclaimed.available(now);
    }

    void describe(Map<String, Object> status, long now, LogRules rules) {
        status.put("max_attempts", maxAttempts);
        status.put(
                "failing",
                taskLeases.tasks().stream().filter(task -> task.concern() == 0).count());
        status.put(
                "lapsed",
                taskLeases.tasks().stream().filter(task -> task.concern() == 1).count());
        status.put(
                "outstanding",
                IntStream.range(0, 3)
                        .boxed()
                        .flatMap(concern -> taskLeases.tasks().stream().filter(task -> task.concern() == concern))
                        .limit(MAX_LISTED)
                        .map(task -> task.describe(now, rules))
                        .toList());
    }

    void shiftTimes(long millis) {
        taskLeases.shiftTimes(millis);
        pace.shiftTimes(millis);
        reviewAt = 0;
        unclaimed.shiftTimes(millis);
        if (holdings != null) {
            holdings.shiftTimes(millis);
        }
    }

    void save(RecordRuns records) {
        ByteWriter progress =
                new ByteWriter().bool(duplicates).varint(maxAttempts).varint(reviewAt);
        pace.write(progress);
        unclaimed.write(progress);
        unclaimed.save(records.add(PROGRESS, progress), TAKEN, SPARE);
        taskLeases.save(records, TASK, LEASE);
        tracebacks.save(records);
        shares.save(records);
        if (holdings != null) {
            holdings.save(records);
        }
        records.addNow(
                RESTING,
                taskLeases.tasks().stream()
                        .filter(task -> task.restsUntil != Long.MIN_VALUE)
                        .toList(),
                (task, out) -> out.varint(task.index).i64(task.restsUntil));
        records.add(OFFERED, offered.stream().mapToLong(task -> task).toArray());
    }

    void restore(int tag, ByteReader in) {
        switch (tag) {
            case PROGRESS -> {
                duplicates = in.bool();
                maxAttempts = in.natural();
                reviewAt = in.varint();
                pace.restore(in);
                unclaimed.restore(in);
            }
            case Tracebacks.TAG -> tracebacks.restore(in);
            case TaskShares.SHARE, TaskShares.LAST_TASK -> shares.restore(tag, in);
            case TAKEN -> unclaimed.take(in.natural());
            case SPARE -> unclaimed.restoreSpare(in.natural());
            case TASK -> taskLeases.open(OpenTask.read(in));
            case LEASE -> taskLeases.restoreLease(in);
            case TaskLeases.ANNOUNCED -> taskLeases.restoreAnnounced(in);
            case TaskLeases.MAY_HAVE_KILLED -> taskLeases.restoreMayHaveKilled(in);
            case Holdings.PROGRESS, Holdings.SEAT -> {
                holdings = holdings == null ? new Holdings(unclaimed, pace, 0) : holdings;
                holdings.restore(tag, in);
            }
            case RESTING -> rest(in.natural(), in.i64());
            case OFFERED -> offered.add(in.natural());
            default -> throw RecordRuns.unknown(tag);
        }
    }

    long bytes() {
        return 900
                + unclaimed.bytes()
                + shares.bytes()
                + (holdings == null ? 0 : holdings.bytes())
                + taskLeases.bytes()
                + tracebacks.bytes()
                + 64L * offered.size();
    }
}
