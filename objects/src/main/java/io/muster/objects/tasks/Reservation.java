package io.muster.objects.tasks;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tasks whose writes one home is adding up for one wave. They are won together, or freed together. */
@SuppressWarnings("EnumOrdinal")
final class Reservation {
    /** Never used again in its set. */
    final long number;

    final long desk;
    final int node;
    final List<Integer> tasks = new ArrayList<>();

    /** The sum of its batches' random ids, by which the home checks that it has added exactly those. */
    long digest;

    /** The last try that it was in, or 0. From its first try on, it takes no more batches. */
    long lastTry;

    /** Set once it has ended, until its home has been told. */
    @Nullable
    Fate fate;

    Reservation(long number, long desk, int node) {
        this.number = number;
        this.desk = desk;
        this.node = node;
    }

    void write(ByteWriter out) {
        out.varint(number).i64(desk).varint(node).i64(digest).varint(lastTry);
        out.varint(fate == null ? 0 : 1 + fate.ordinal()).varint(tasks.size());
        tasks.forEach(out::varint);
    }

    static Reservation read(ByteReader in) {
        Reservation read = new Reservation(in.varint(), in.i64(), in.natural());
        read.digest = in.i64();
        read.lastTry = in.varint();
        int fate = in.upTo(Fate.values().length);
        read.fate = fate == 0 ? null : Fate.values()[fate - 1];
        for (int left = in.count(); left > 0; left--) {
            read.tasks.add(in.natural());
        }
        return read;
    }
}
