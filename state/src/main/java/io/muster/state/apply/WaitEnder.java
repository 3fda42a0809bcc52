package io.muster.state.apply;

import io.muster.protocol.Status;
import io.muster.state.compat.OldCalls;
import io.muster.state.compat.evidence.OldNumbers;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Replies;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.Waiter;
import io.muster.state.namespace.Waits;
import io.muster.state.records.CallCrowd;
import io.muster.state.records.CallRecord;
import io.muster.state.table.CopyOnWrite;
import java.util.List;

/** Ends waits: it answers each waiter, and puts the answer in its call's record, where a retry will find it. */
final class WaitEnder {
    private static final int RELEASED_TOGETHER = 64;

    private final GroupClocks clocks;
    private final CopyOnWrite snapshots;
    private final RoomAccount account;
    private final CallRecord scratch = new CallRecord();
    private final Prefetcher prefetcher = new Prefetcher();

    WaitEnder(GroupClocks clocks, CopyOnWrite snapshots, RoomAccount account) {
        this.clocks = clocks;
        this.snapshots = snapshots;
        this.account = account;
    }

    void end(NamespaceState space, long objectKey, Waiter waiter, byte[] answer, byte[] recorded, Replies replies) {
        space.room.remove(waiter);
        record(space, objectKey, waiter, recorded);
        tell(waiter, answer, replies);
    }

    void endAll(NamespaceState space, long objectKey, Waits waits, byte[] answer, Replies replies) {
        boolean areMany = waits.waiterCount() > RELEASED_TOGETHER;
        List<Waiter> waiters = space.room.removeWaiters(waits);
        // The log has decided, so the relays can be at work while the records are brought up to date.
        waiters.forEach(waiter -> tell(waiter, answer, replies));
        if (areMany) {
            replies.hurry();
        }
        for (int from = 0; from < waiters.size(); from += RELEASED_TOGETHER) {
            List<Waiter> some = waiters.subList(from, Math.min(from + RELEASED_TOGETHER, waiters.size()));
            prefetcher.fetchClientsOf(some);
            for (Waiter waiter : some) {
                space.room.silence(waiter);
                record(space, objectKey, waiter, answer);
            }
        }
    }

    private void tell(Waiter waiter, byte[] answer, Replies replies) {
        boolean isPlain = answer[0] == Status.OK.code() || account.rules().hasTurns();
        waiter.answer(answer, isPlain ? replies : OldCalls.repliesOf(waiter, account.rules(), replies));
    }

    private void record(NamespaceState space, long objectKey, Waiter waiter, byte[] answer) {
        clocks.oldNumbers.noteEndOfWait(OldNumbers.idOf(space.generation, objectKey), clocks.now);
        CallCrowd crowd = waiter.crowd();
        if (crowd != null) {
            space.clients.released(crowd, answer, scratch);
        } else if (waiter.client != null) {
            space.clients.released(waiter.client, waiter.sequence, answer, scratch);
        } else {
            Staging.onAnswer(space, snapshots, waiter, answer, account.rules());
        }
    }
}
