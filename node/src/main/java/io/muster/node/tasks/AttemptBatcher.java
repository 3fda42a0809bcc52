package io.muster.node.tasks;

import io.muster.objects.tasks.CountAndJob;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the attempts that a node's workers make at one set's tasks into batches. All the node's relays share it. Its
 * lock, which also guards its {@link Claims}, is never held while writes are added up or encoded.
 */
final class AttemptBatcher {
    private static final int MOST_MEMBERS = 8192;
    private static final int MOST_STOPS = 16_384;
    private static final int MOST_BYTES = 256 << 20;
    private static final int WORTH_SENDING_BYTES = 1 << 20;

    /** About what staging and applying a byte costs. A batch waits for others in proportion to what that would save. */
    private static final long NANOS_PER_BYTE = 4;

    /** Longer than the gaps within a burst of attempts. */
    private static final long LULL_NANOS = 3_000_000;

    private static final long LONGEST_WAIT_NANOS = 100_000_000;

    /** How often a batch that waits for the one before it looks again. */
    private static final long RETRY_NANOS = 250_000;

    final SetAddress set;
    final int count;
    final CountAndJob countAndJob;
    final long id;
    final RoomShortage shortage;

    private final AttemptBatchers node;
    private final Claims claims;

    /** One attempt that is beaten takes its whole batch with it, so those that run that risk are kept apart. */
    private enum Kind {
        FIRST,
        /** It was in a batch that was refused here. */
        RESENT,
        /** A duplicate, or an attempt that has also been sent to another node. */
        RIVAL
    }

    private record Company(Kind kind, boolean joinsWave) {}

    private final Map<Company, AttemptBatch> open = new LinkedHashMap<>();

    private @Nullable WaveDesk desk;
    private long avoidsWavesUntil;

    private int batchesUnderWay;
    private long usedAt;

    private int mostMembers = MOST_MEMBERS;

    /** Whether the last batch took so long that the next should tell the set before it begins. */
    volatile boolean stagesSlowly;

    AttemptBatcher(AttemptBatchers node, SetAddress set, CountAndJob countAndJob, long id) {
        this.id = id;
        this.node = node;
        this.set = set;
        this.countAndJob = countAndJob;
        count = countAndJob.count();
        shortage = new RoomShortage(node::nanos);
        claims = new Claims(this, node);
        usedAt = avoidsWavesUntil = node.nanos();
    }

    synchronized void claim(WorkerCall caller) {
        usedAt = node.nanos();
        claims.hasReturned(caller.worker);
        claims.add(caller.port, caller);
    }

    /** Keeps none of the writes' bytes. */
    void finish(WorkerCall caller, List<AttemptWrite> writes, boolean joinsWave) {
        AttemptBatch batch;
        boolean counts;
        synchronized (this) {
            boolean expected = claims.expects(caller.worker);
            batch = batchFor(caller, expected, joinsWave);
            batch.hasStrangers |= !expected;
            counts = batch.add(caller, usedAt);
            batch.adding++;
        }
        batch.writes.add(counts ? writes : List.of());
        synchronized (this) {
            if (--batch.adding == 0 && batch.sealed) {
                caller.port.atEndOfTurn(() -> batch.send(caller.port, node.waves.adders));
            }
            sealThoseDue(caller.port, false);
        }
    }

    private AttemptBatch batchFor(WorkerCall caller, boolean expected, boolean joinsWave) {
        usedAt = node.nanos();
        boolean hasRival = claims.hasReturned(caller.worker) || (caller.isRetry && !expected);
        if (caller.isFollowed) {
            claims.expect(caller.worker, hasRival);
        }
        Kind kind = hasRival ? Kind.RIVAL : caller.isRetry ? Kind.RESENT : Kind.FIRST;
        return open.computeIfAbsent(new Company(kind, joinsWave), _ -> {
            AttemptBatch opened = new AttemptBatch(this, node.newPiles(), joinsWave, usedAt);
            caller.port.poll(() -> sealIfDue(caller.port, opened));
            return opened;
        });
    }

    /** The timer is left to the thread that opened a batch, unless there is a reason to look at it now. */
    void sealThoseDue(BatcherPort port, boolean byTimeToo) {
        for (AttemptBatch batch : List.copyOf(open.values())) {
            if (isComplete(batch) || (byTimeToo && nanosLeft(batch) <= 0)) {
                seal(port, batch);
            }
        }
    }

    private synchronized long sealIfDue(BatcherPort port, AttemptBatch batch) {
        long left = batch.sealed || isComplete(batch) ? 0 : nanosLeft(batch);
        if (left <= 0 && !batch.sealed) {
            seal(port, batch);
        }
        return left <= 0 ? -1 : left;
    }

    private boolean isComplete(AttemptBatch batch) {
        return (!claims.expectsAttempts() && !batch.hasStrangers)
                || batch.members.size() >= mostMembers
                || batch.writes.stopCount() >= MOST_STOPS
                || batch.writes.bytes() >= MOST_BYTES
                || (node.isCrowded() && batch.writes.bytes() >= WORTH_SENDING_BYTES);
    }

    /**
     * The fallback, for when workers that were given tasks are slow or dead. While tasks are left to claim, waiting keeps
     * workers from them, so it is cut shorter.
     */
    private long nanosLeft(AttemptBatch batch) {
        long now = node.nanos();
        long cost = batch.writes.hasTotals() ? NANOS_PER_BYTE * batch.writes.bytes() : 0;
        long left = batch.lastJoinedAt + cost / 2 - now;
        boolean hurried = batch.hurried && !claims.isExhausted();
        left = hurried ? Math.min(left, batch.openedAt + 4 * cost - now) : left + LULL_NANOS;
        if (batchesUnderWay > (cost < RETRY_NANOS ? 1 : 0)) {
            left = Math.max(left, RETRY_NANOS);
        }
        return Math.min(left, batch.openedAt + LONGEST_WAIT_NANOS + (hurried ? 0 : 8 * cost) - now);
    }

    private void seal(BatcherPort port, AttemptBatch batch) {
        batch.sealed = true;
        batchesUnderWay += batch.joinsWave ? 0 : 1;
        open.values().remove(batch);
        if (batch.adding == 0) {
            port.atEndOfTurn(() -> batch.send(port, node.waves.adders));
        }
    }

    synchronized boolean usesWaves() {
        return node.nanos() - avoidsWavesUntil >= 0 && !shortage.isShort() && !node.waves.isLeaving();
    }

    /** For an attempt that is reserved before it is added to anything. */
    synchronized void finishLent(WorkerCall caller, List<AttemptWrite> writes, Runnable free) {
        usedAt = node.nanos();
        claims.hasReturned(caller.worker);
        enterWave(caller.port, new WaveEntrant.Lent(List.of(caller), writes, free));
        sealThoseDue(caller.port, false);
    }

    synchronized void enterWave(BatcherPort port, WaveEntrant entrant) {
        desk = desk == null || desk.isClosed() ? new WaveDesk(node, this, port) : desk;
        desk.submit(entrant);
    }

    /** A wave's sums could not be staged. Batches of this node's own shrink until they fit, or their workers are told why not. */
    synchronized void sendBackOutsideWaves(List<WorkerCall> members) {
        avoidsWavesUntil = node.nanos() + RoomShortage.LONG_PATIENCE_NANOS;
        members.forEach(member -> expectAgain(member, false));
        WorkerCall.answer(members, WorkerCall.NO_ROOM_YET);
    }

    /** Their writes are gone. Those whose tasks others have taken first wait to see whether they are still needed. */
    void sendBack(BatcherPort port, List<WorkerCall> members, long[] taken) {
        Map<Boolean, List<WorkerCall>> byRival = WorkerCall.byTaskIn(taken, members);
        sendAgain(byRival.getOrDefault(false, List.of()), false);
        List<WorkerCall> rivals = byRival.getOrDefault(true, List.of());
        if (rivals.isEmpty()) {
            return;
        }
        var question = set.operation("await-rivals", count, AttemptBatch.tasksOf(rivals));
        set.ask(port, question, () -> WorkerCall.moveOn(rivals), result -> {
            if (!SetAddress.isOk(result)) {
                WorkerCall.fail(rivals, result[0] == Status.FULL.code() ? WorkerCall.SEND_AGAIN : result);
            } else if (SetAddress.valueOf(result) instanceof long[] won) {
                Map<Boolean, List<WorkerCall>> byDefeat = WorkerCall.byTaskIn(won, rivals);
                sendAgain(byDefeat.getOrDefault(false, List.of()), true);
                onEnded(port, byDefeat.getOrDefault(true, List.of()), BatchEnding.BEATEN);
            } else {
                tellSetOfLosers(port, rivals);
                onEnded(port, rivals, BatchEnding.ALL_DONE);
            }
        });
    }

    private void sendAgain(List<WorkerCall> members, boolean haveRivals) {
        members.forEach(member -> expectAgain(member, haveRivals));
        WorkerCall.answer(members, WorkerCall.SEND_AGAIN);
    }

    synchronized void onStaged() {
        shortage.end();
        mostMembers = Math.min(MOST_MEMBERS, 2 * mostMembers);
    }

    enum Phase {
        NOT_BEGUN,
        UNDER_WAY,
        /** Done or aborted. */
        ENDED
    }

    /** Other nodes' batches may be holding the room in turn, which shows only in the set's progress. */
    void checkProgress(BatcherPort port, Runnable stuck, Consumer<Phase> then) {
        port.call(set.reading("status"), stuck, result -> {
            if (SetAddress.isOk(result)
                    && SetAddress.valueOf(result) instanceof Map<?, ?> status
                    && Long.valueOf(count).equals(status.get("count"))
                    && status.get("done") instanceof Long done) {
                shortage.noteProgress(done, !Long.valueOf(0).equals(status.get("writing")));
                then.accept(done == count || status.containsKey("aborted") ? Phase.ENDED : Phase.UNDER_WAY);
            } else {
                then.accept(Phase.NOT_BEGUN);
            }
        });
    }

    /** A batch has found no room. Returns whether its members should come again, in smaller batches and after others. */
    synchronized boolean mayFindRoom(int members, boolean wasSole) {
        shrinkBatches(members);
        return shortage.mayPassForBatch(wasSole && members == 1);
    }

    synchronized void shrinkBatches(int refusedMembers) {
        mostMembers = Math.max(1, refusedMembers / 4);
    }

    BatchLease placeInRoomQueue(BatcherPort port, long batch) {
        return new BatchLease(port, node::nanos, node.waves.roomQueue.placeOf(batch, port));
    }

    long nanos() {
        return node.nanos();
    }

    synchronized boolean hasUnclaimed() {
        return !claims.isExhausted();
    }

    synchronized void noteUnclaimed(long unclaimed) {
        claims.noteUnclaimed(unclaimed);
    }

    synchronized void expectAgain(WorkerCall caller, boolean hasRival) {
        claims.expect(caller.worker, hasRival);
    }

    synchronized void onGrants(BatcherPort port, List<WorkerCall> callers, byte[] result) {
        claims.onGrants(port, callers, result, false);
    }

    /** For a batch that this node has staged and committed by itself. */
    synchronized void onCommitEnded(BatcherPort port, List<WorkerCall> members, BatchEnding ending) {
        batchesUnderWay--;
        onEnded(port, members, ending);
    }

    synchronized void onEnded(BatcherPort port, List<WorkerCall> members, BatchEnding ending) {
        if (ending == BatchEnding.ALL_DONE) {
            claims.end(port, members);
        } else if (ending == BatchEnding.WON) {
            letGoOn(port, members, Claims.NO_TASKS);
        } else if (!members.isEmpty()) {
            tellSetOfLosers(port, members);
            afterWinnersWrites(port, members, () -> letGoOn(port, members, CommonResults.of(true)));
        }
        sealThoseDue(port, true);
    }

    /** Nothing waits for this, which only serves the run's history. */
    void tellSetOfLosers(BatcherPort port, List<WorkerCall> losers) {
        long[] workers = losers.stream()
                .filter(loser -> loser.isSinceRaise)
                .mapToLong(loser -> loser.worker)
                .distinct()
                .toArray();
        if (workers.length > 0) {
            set.ask(port, set.operation("alive", workers), () -> {}, _ -> {});
        }
    }

    void afterWinnersWrites(BatcherPort port, List<WorkerCall> beaten, Runnable then) {
        new WinnersWrites(port, set, node::nanos, beaten).await(then);
    }

    private synchronized void letGoOn(BatcherPort port, List<WorkerCall> members, byte[] answerWithoutClaim) {
        List<WorkerCall> leaving = new ArrayList<>();
        for (WorkerCall member : members) {
            if (member.claim == null) {
                leaving.add(member);
                claims.expect(member.worker, false); // It has more tasks, unless it is leaving.
            } else {
                claims.add(port, member);
            }
        }
        WorkerCall.answer(leaving, answerWithoutClaim);
    }

    /**
     * Whether nobody waits here, and nobody who is expected back has come since then. Workers that were put off for want of
     * room are expected, or a new batcher would put them off afresh each time.
     */
    synchronized boolean isUnusedSince(long time) {
        return batchesUnderWay == 0
                && open.isEmpty()
                && (desk == null || desk.isClosed())
                && claims.isEmpty()
                && (usedAt - time < 0 || !(claims.expectsAttempts() || shortage.isShort()));
    }
}
