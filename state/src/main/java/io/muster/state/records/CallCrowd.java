package io.muster.state.records;

import io.muster.state.core.Replies;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Members of a list for which one run of a method has stood. They are parked, released and answered together. Named workers have one joint record, and other
 * clients have their own.
 */
public final class CallCrowd {
    final Client[] clients;
    final long[] sequences;
    final @Nullable JointRecord record;
    private final JointRecords joint;

    /** The return addresses, as ranges of consecutive tags: each its first tag, and then its origin and count. */
    private final LongArrayList ranges = new LongArrayList(2);

    /** Receives the return addresses of some members. */
    public interface RangeAction {
        void on(int origin, long firstTag, int count, int firstMember);
    }

    CallCrowd(int withOwnRecords, @Nullable JointRecord record, JointRecords joint) {
        clients = new Client[withOwnRecords];
        sequences = new long[withOwnRecords];
        this.record = record;
        this.joint = joint;
    }

    void addAddresses(int origin, long firstTag, int count) {
        int last = ranges.size() - 1;
        if (last > 0
                && ranges.getLong(last) >> Integer.SIZE == origin
                && ranges.getLong(last - 1) + (int) ranges.getLong(last) == firstTag) {
            ranges.set(last, ranges.getLong(last) + count);
        } else {
            ranges.add(firstTag);
            ranges.add((long) origin << Integer.SIZE | count);
        }
    }

    public int size() {
        return record == null ? clients.length : record.size();
    }

    public Client clientOf(int member) {
        return record == null ? clients[member] : joint.workerOf(record.rowOf(member));
    }

    public long sequenceOf(int member) {
        return record == null ? sequences[member] : record.sequenceOf(member);
    }

    public void answer(byte[] result, Replies replies) {
        forEachRange((origin, tag, count, _) -> replies.send(origin, tag, count, result));
    }

    /** Each member gets a step more than the one before. */
    public void answer(long first, long step, Replies replies) {
        forEachRange((origin, tag, count, member) -> replies.send(origin, tag, count, first + member * step, step));
    }

    public void answerEach(IntFunction<byte[]> results, Replies replies) {
        forEachRange((origin, tag, count, member) -> {
            for (int i = 0; i < count; i++) {
                replies.send(origin, tag + i, results.apply(member + i));
            }
        });
    }

    public void park(Replies replies) {
        for (Client client : clients) {
            client.waits++;
        }
        forEachRange((origin, tag, count, _) -> replies.parked(origin, tag, count));
    }

    public void forEachRange(RangeAction action) {
        for (int at = 0, member = 0; at < ranges.size(); at += 2) {
            long originAndCount = ranges.getLong(at + 1);
            action.on((int) (originAndCount >> Integer.SIZE), ranges.getLong(at), (int) originAndCount, member);
            member += (int) originAndCount;
        }
    }
}
