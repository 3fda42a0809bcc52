package io.muster.node.tasks;

import static io.muster.protocol.CallHeader.NO_WAIT_LIMIT;
import static java.util.function.Predicate.not;

import io.muster.node.tasks.AttemptBatcher.Ending;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.Status;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Attempts at different tasks that count together or not at all, on their way from a batcher to their objects. While it is
 * open, its batcher's lock guards it. From then on it belongs to the thread that sends it.
 */
final class AttemptBatch {
    final List<WorkerCall> members = new ArrayList<>();
    final BatchWrites writes;
    final long openedAt;

    long lastJoinedAt;

    /** How many members' writes are being added, outside the lock. */
    int adding;

    boolean sealed;

    /** Whether a member got its task through another node, so that the batcher cannot count how many more will come. */
    boolean hasStrangers;

    /** Whether a member could be doing another task. */
    boolean hurried;

    /** Set as it is sealed, if its pieces may be added to other nodes'. */
    Offer.@Nullable Progress progress;

    private final IntSet tasks = new IntOpenHashSet();
    private final AttemptBatcher batcher;
    private boolean written;

    /** The set's answer to the claims that were made while the writes were being applied. */
    private byte @Nullable [] grants;

    AttemptBatch(AttemptBatcher batcher, BatchWrites writes, long now) {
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

    void send(BatcherPort port) {
        long id = newId(port);
        List<BatcherPort> helpers =
                members.stream().map(member -> member.port).distinct().toList();
        writes.stage(
                port,
                helpers,
                new Upload.Label(batcher.set, id, members.getFirst().worker),
                0,
                progress,
                this::moveOn,
                staged -> {
                    byte[] failure = staged.failure();
                    if (failure == null) {
                        batcher.onStaged();
                        commit(port, id, staged.receipts(), staged.shares(), WorkerCall.SEND_AGAIN);
                    } else {
                        // Only this node knows of the batch, so nobody will ask for its commit.
                        new StagedBatch(port, batcher.set, id, staged.receipts(), () -> {}).discard();
                        if (failure[0] == Status.FULL.code()) {
                            batcher.checkProgress(port, this::moveOn, _ -> foundNoRoom(port, failure));
                        } else {
                            fail(port, failure);
                        }
                    }
                });
    }

    /** The worker that is told so is alone in its batch. An earlier copy of its call may have won, and taken the room. */
    private void foundNoRoom(BatcherPort port, byte[] refusal) {
        if (batcher.mayFindRoom(members.size())) {
            members.forEach(member -> batcher.expectAgain(member, false));
            WorkerCall.answer(members, WorkerCall.NO_ROOM_YET);
            end(port, List.of(), Ending.BEATEN);
            return;
        }
        var question = batcher.set.operation("is-won", members.getFirst().task);
        port.callOnce(batcher.set.namespace(), NO_WAIT_LIMIT, question, this::moveOn, result -> {
            if (Arrays.equals(result, CommonResults.of(true))) {
                end(port, members, Ending.BEATEN);
            } else {
                fail(port, SetAddress.isOk(result) ? refusal : result);
            }
        });
    }

    static long newId(BatcherPort port) {
        return Math.max(1, port.random() & Long.MAX_VALUE);
    }

    /** If the batch is refused, {@code again} is the answer for the members whose tasks are still to be won. */
    void commit(BatcherPort port, long id, long[] receipts, long[] shares, byte[] again) {
        long[] numbers =
                members.stream().mapToLong(member -> member.task).distinct().toArray();
        StagedBatch staged = new StagedBatch(port, batcher.set, id, receipts, this::moveOn);
        var decide = batcher.set.operation("decide", batcher.count, id, numbers, receipts, batcher.id, shares);
        port.callOnce(batcher.set.namespace(), NO_WAIT_LIMIT, decide, this::moveOn, result -> {
            if (!(SetAddress.isOk(result) && SetAddress.valueOf(result) instanceof List<?> decision)) {
                if (result[0] == Status.ABORTED.code() || result[0] == Status.DELETED.code()) {
                    staged.discard();
                }
                fail(port, result);
                return;
            }
            long unclaimed = (Long) decision.get(1);
            batcher.noteUnclaimed(unclaimed);
            if (!(Boolean) decision.get(0)) {
                staged.discard();
                refused(port, setOf(decision.get(2)), setOf(decision.get(3)), again);
            } else if (receipts.length == 0) {
                end(port, members, Ending.WON);
            } else if (unclaimed > 0) {
                applyAndClaim(port, staged);
            } else {
                staged.apply(applied -> applied(port, applied));
            }
        });
    }

    /** The set cannot be done yet, so the workers claim meanwhile. They get their next tasks only afterwards, as those may read the writes. */
    private void applyAndClaim(BatcherPort port, StagedBatch staged) {
        List<WorkerCall> claimants = Claims.asManyAsFit(members);
        if (claimants.isEmpty()) {
            staged.apply(applied -> applied(port, applied));
            return;
        }
        Runnable goOn = () -> {
            if (written && grants != null) {
                batcher.onGrants(port, claimants, grants);
                Set<WorkerCall> served = Set.copyOf(claimants);
                end(port, members.stream().filter(not(served::contains)).toList(), Ending.WON);
            }
        };
        Claims.ask(port, batcher, claimants, this::moveOn, result -> {
            grants = result;
            goOn.run();
        });
        staged.apply(applied -> {
            if (SetAddress.isOk(applied)) {
                written = true;
                goOn.run();
            } else {
                fail(port, applied);
            }
        });
    }

    private void applied(BatcherPort port, byte[] result) {
        if (SetAddress.isOk(result)) {
            end(port, members, Arrays.equals(result, CommonResults.of(true)) ? Ending.ALL_DONE : Ending.WON);
        } else {
            fail(port, result);
        }
    }

    /** The others' writes are in totals with the losers', so they must come again. */
    private void refused(BatcherPort port, IntSet lost, IntSet barred, byte[] again) {
        List<WorkerCall> others =
                members.stream().filter(member -> !lost.contains(member.task)).toList();
        others.forEach(member -> batcher.expectAgain(member, barred.contains(member.task)));
        WorkerCall.answer(others, again);
        end(port, members.stream().filter(member -> lost.contains(member.task)).toList(), Ending.BEATEN);
    }

    private static IntSet setOf(Object tasks) {
        return IntOpenHashSet.toSet(Arrays.stream((long[]) tasks).mapToInt(task -> (int) task));
    }

    private void fail(BatcherPort port, byte[] result) {
        WorkerCall.fail(members, result);
        end(port, List.of(), Ending.BEATEN);
    }

    private void end(BatcherPort port, List<WorkerCall> done, Ending ending) {
        writes.release();
        batcher.onEnded(port, done, ending);
    }

    private void moveOn() {
        WorkerCall.moveOn(members);
    }
}
