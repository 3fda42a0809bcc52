package io.muster.node.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.node.pile.Adders;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.Status;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Attempts at different tasks that count together or not at all, on their way from a batcher to their objects. While it is
 * open, its batcher's lock guards it. From then on it belongs to the thread that sends it.
 */
final class AttemptBatch {
    private static final long SHORTEST_PAUSE_NANOS = 20_000_000;

    /** A piece that waits is sent again within half of this. */
    private static final long LONGEST_PAUSE_NANOS = 2_000_000_000;

    final List<WorkerCall> members = new ArrayList<>();
    final PiledWrites writes;
    final boolean joinsWave;
    final long openedAt;

    long lastJoinedAt;

    /** How many members' writes are being added, outside the lock. */
    int adding;

    boolean sealed;

    /** Whether a member got its task through another node, so that the batcher cannot count how many more will come. */
    boolean hasStrangers;

    /** Whether a member could be doing another task. */
    boolean hurried;

    private final IntSet tasks = new IntOpenHashSet();
    private final AttemptBatcher batcher;

    /** Whether it is staged while the other batches that are short of room wait. */
    private boolean isSole;

    private Runnable onEnd = () -> {};
    private boolean written;

    /** The set's answer to the claims that were made while the writes were being applied. */
    private byte @Nullable [] grants;

    AttemptBatch(AttemptBatcher batcher, PiledWrites writes, boolean joinsWave, long now) {
        this.joinsWave = joinsWave;
        this.batcher = batcher;
        this.writes = writes;
        openedAt = now;
    }

    /** Returns false for a second attempt at a task, which shares the fate of the first and must add no writes. */
    boolean add(WorkerCall member, long now) {
        members.add(member);
        lastJoinedAt = now;
        hurried |= member.hasMoreToDo;
        return tasks.add(member.task);
    }

    void send(BatcherPort port, Adders threads) {
        if (joinsWave) {
            batcher.enterWave(port, new WaveEntrant.Summed(members, writes));
            return;
        }
        long id = Math.max(1, port.random() & Long.MAX_VALUE);
        isSole = batcher.shortage.isShort();
        if (!isSole) {
            leaseAndStage(port, threads, id, () -> {});
            return;
        }
        BatchLease place = batcher.placeInRoomQueue(port, id);
        Runnable leaveQueue = () -> {
            place.end();
            batcher.shortage.leaveLine();
        };
        batcher.shortage.lineUp(
                () -> port.execute(() -> place.take(() -> leaseAndStage(port, threads, id, leaveQueue))));
    }

    /** The lease keeps the set from giving up a slow batch. A quick one ends before it is asked for. A refusal is left for its other calls to meet. */
    private void leaseAndStage(BatcherPort port, Adders threads, long id, Runnable roomFreed) {
        BatchLease lease = new BatchLease(port, batcher::nanos, (request, granted) -> {
            String method = request == BatchLease.Request.END ? "end-staging" : "lease-staging";
            batcher.set.ask(port, batcher.set.operation(method, id), this::moveOn, _ -> granted.accept(true));
        });
        Runnable stage = () -> stage(port, threads, id, lease, roomFreed);
        if (batcher.stagesSlowly) {
            lease.take(stage);
        } else {
            lease.keepRenewing();
            stage.run();
        }
    }

    private void release(BatchLease lease) {
        lease.end();
        batcher.stagesSlowly = lease.wasRenewed();
    }

    private void stage(BatcherPort port, Adders threads, long id, BatchLease lease, Runnable roomFreed) {
        Stager stager = new Stager(port, batcher.set, id, members.getFirst().worker, this::moveOn);
        long beganAt = batcher.nanos();
        stager.stageAll(writes, threads, () -> {
            byte[] failure = stager.failure();
            if (failure == null) {
                batcher.onStaged();
                onEnd = roomFreed;
                commit(port, id, stager.receipts(), lease);
                return;
            }
            release(lease);
            // Only this node knows of the batch, so nobody will ask for its commit.
            StagedBatch staged = new StagedBatch(port, batcher.set, id, stager.receipts(), this::moveOn);
            if (stager.failedInOrder() && tasks.size() > 1) { // Each task may be sound by itself.
                roomFreed.run();
                batcher.shrinkBatches(members.size());
                refused(port, new long[0], new long[0]);
                return;
            }
            if (!stager.mismatch().isEmpty()) {
                staged.discard(roomFreed);
                abortForMismatch(port, stager.mismatch());
                return;
            }
            staged.discard(
                    () -> { // The next try needs their room.
                        roomFreed.run();
                        if (failure[0] == Status.CONFLICT.code()) {
                            giveWay(port, batcher.nanos() - beganAt);
                        } else {
                            onRefusal(port, failure);
                        }
                    });
        });
    }

    /** It stays away for longer than it held its keys, so that a rival that waits for them finds them free. */
    private void giveWay(BatcherPort port, long heldNanos) {
        long pause = Math.clamp(4 * heldNanos, SHORTEST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
        port.after(pause, batcher::nanos, () -> false, () -> refused(port, new long[0], tasksOf(members)));
    }

    /** After the abort, the same question fetches the workers' answer. */
    private void abortForMismatch(BatcherPort port, String reason) {
        abortUnlessBeaten(port, reason, () -> abortForMismatch(port, reason));
    }

    /** A worker that gets TOO_LARGE takes its set for aborted. */
    private void passOn(BatcherPort port, byte[] refusal) {
        if (refusal[0] != Status.TOO_LARGE.code()) {
            fail(port, refusal);
            return;
        }
        String reason =
                WorkerCalls.tooLarge(members.getFirst().task) + new String(refusal, 1, refusal.length - 1, UTF_8);
        abortUnlessBeaten(port, reason, () -> fail(port, Status.TOO_LARGE.result(reason)));
    }

    /** An attempt that has lost may differ in any way from the winner. */
    private void abortUnlessBeaten(BatcherPort port, String reason, Runnable onAborted) {
        SetAddress set = batcher.set;
        set.ask(port, set.operation("await-rivals", batcher.count, tasksOf(members)), this::moveOn, result -> {
            if (!SetAddress.isOk(result)) {
                fail(port, result);
            } else if (!(SetAddress.valueOf(result) instanceof long[] won)) {
                end(port, members, BatchEnding.ALL_DONE);
            } else if (won.length > 0) {
                refused(port, won, new long[0]);
            } else {
                set.ask(port, set.operation("abort", reason), this::moveOn, aborted -> {
                    if (SetAddress.isOk(aborted)) {
                        onAborted.run();
                    } else {
                        fail(port, aborted);
                    }
                });
            }
        });
    }

    private void onRefusal(BatcherPort port, byte[] result) {
        if (result[0] == Status.FULL.code() || (result[0] == Status.TOO_LARGE.code() && members.size() > 1)) {
            batcher.checkProgress(port, this::moveOn, _ -> foundNoRoom(port, result));
        } else {
            passOn(port, result);
        }
    }

    /** The worker that is told so is alone in its batch. An earlier copy of its call may have won, and taken the room. */
    private void foundNoRoom(BatcherPort port, byte[] refusal) {
        batcher.shortage.noteRefusal(refusal);
        if (batcher.mayFindRoom(members.size(), isSole) || refusal[0] == Status.TOO_LARGE.code()) {
            members.forEach(member -> batcher.expectAgain(member, false));
            WorkerCall.answer(members, WorkerCall.NO_ROOM_YET);
            end(port, List.of(), BatchEnding.BEATEN);
            return;
        }
        var question = batcher.set.operation("is-won", members.getFirst().task);
        batcher.set.ask(port, question, this::moveOn, result -> {
            if (Arrays.equals(result, CommonResults.of(true))) {
                end(port, members, BatchEnding.BEATEN);
            } else {
                fail(port, SetAddress.isOk(result) ? refusal : result);
            }
        });
    }

    static long[] tasksOf(List<WorkerCall> members) {
        return members.stream().mapToLong(member -> member.task).distinct().toArray();
    }

    private void commit(BatcherPort port, long id, long[] receipts, BatchLease lease) {
        StagedBatch staged = new StagedBatch(port, batcher.set, id, receipts, this::moveOn);
        var decide = batcher.set.operation("decide", batcher.count, id, tasksOf(members), receipts, batcher.id);
        staged.commit(
                decide,
                result -> {
                    release(lease);
                    long unclaimed = (Long) decisionIn(result).get(1);
                    if (receipts.length == 0) {
                        end(port, members, BatchEnding.WON);
                    } else if (unclaimed > 0) {
                        applyAndClaim(port, staged);
                    } else {
                        staged.apply(applied -> applied(port, applied));
                    }
                },
                result -> {
                    release(lease);
                    if (SetAddress.isOk(result)) {
                        List<?> decision = decisionIn(result);
                        refused(port, (long[]) decision.get(2), (long[]) decision.get(3));
                    } else {
                        onRefusal(port, result);
                    }
                });
    }

    private List<?> decisionIn(byte[] result) {
        List<?> decision = (List<?>) Objects.requireNonNull(SetAddress.valueOf(result));
        batcher.noteUnclaimed((Long) decision.get(1));
        return decision;
    }

    /**
     * The set cannot be done yet, so the workers claim meanwhile. They get their next tasks once the writes are made, as
     * those may read them, but need not wait for the set to hear of that.
     */
    private void applyAndClaim(BatcherPort port, StagedBatch staged) {
        List<WorkerCall> claimants = Claims.asManyAsFit(
                members.stream().filter(member -> !member.diedAfterFinishing()).toList());
        Runnable goOn = () -> {
            if (written && grants != null) {
                batcher.onGrants(port, claimants, grants);
            }
        };
        if (!claimants.isEmpty()) {
            Claims.ask(port, batcher, claimants, () -> WorkerCall.moveOn(claimants), result -> {
                grants = result;
                goOn.run();
            });
        }
        staged.apply(
                tellSet -> {
                    written = true;
                    members.removeAll(Set.copyOf(claimants));
                    goOn.run();
                    tellSet.run();
                },
                applied -> applied(port, applied));
    }

    private void applied(BatcherPort port, byte[] result) {
        if (SetAddress.isOk(result)) {
            end(port, members, Arrays.equals(result, CommonResults.of(true)) ? BatchEnding.ALL_DONE : BatchEnding.WON);
        } else {
            fail(port, result);
        }
    }

    /** The others' writes are in totals with the losers', so they must come again. */
    private void refused(BatcherPort port, long[] won, long[] taken) {
        Map<Boolean, List<WorkerCall>> byDefeat = WorkerCall.byTaskIn(won, members);
        batcher.sendBack(port, byDefeat.getOrDefault(false, List.of()), taken);
        end(port, byDefeat.getOrDefault(true, List.of()), BatchEnding.BEATEN);
    }

    private void fail(BatcherPort port, byte[] result) {
        WorkerCall.fail(members, result);
        end(port, List.of(), BatchEnding.BEATEN);
    }

    private void end(BatcherPort port, List<WorkerCall> done, BatchEnding ending) {
        writes.free();
        onEnd.run();
        batcher.onCommitEnded(port, done, ending);
    }

    private void moveOn() {
        WorkerCall.moveOn(members);
    }
}
