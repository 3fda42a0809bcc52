package io.muster.objects.tasks;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.LongStream;

/** A worker that has come to one of its team's levels, and has neither left nor died. */
final class Seat {
    final long worker;
    final int room;
    final long leaseMillis;

    /** The unclaimed tasks that are kept for it, in the order in which it will do them. */
    final Set<Integer> due = new LinkedHashSet<>();

    /** What it holds or is loading, the last used first. Others may hold some of them too. */
    long[] parts;

    /** When its last part began to wait behind the others, as if all the levels' waits had been one. */
    long queuedSince;

    long claimedAt;
    int granted;

    /** Whether its last claim got nothing. */
    boolean isIdle;

    Seat(long worker, int room, long leaseMillis, long[] parts) {
        this.worker = worker;
        this.room = room;
        this.leaseMillis = leaseMillis;
        this.parts = parts;
    }

    /** How many of the level's tasks are its own. */
    int share() {
        return granted + due.size();
    }

    /** Whether it could take another part without dropping one of its share. */
    boolean hasRoom() {
        return share() < room;
    }

    boolean holds(int part) {
        return Arrays.stream(parts).anyMatch(held -> held == part);
    }

    /** As the worker does, it drops the part that was used longest ago. */
    void use(int part) {
        parts = LongStream.concat(LongStream.of(part), Arrays.stream(parts).filter(held -> held != part))
                .limit(room)
                .toArray();
    }

    void write(ByteWriter out) {
        PackedLongs.write(out.i64(worker).varint(room).varint(leaseMillis), parts);
        out.signed(queuedSince).signed(claimedAt).varint(granted).bool(isIdle).varint(due.size());
        due.forEach(out::varint);
    }

    static Seat read(ByteReader in) {
        Seat seat = new Seat(in.i64(), in.natural(), in.varint(), PackedLongs.read(in));
        seat.queuedSince = in.signed();
        seat.claimedAt = in.signed();
        seat.granted = in.natural();
        seat.isIdle = in.bool();
        for (int left = in.count(); left > 0; left--) {
            seat.due.add(in.natural());
        }
        return seat;
    }
}
