package io.muster.objects.core;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/** A saved state made of runs of tagged records, cut into parts by size. What the writers read must not change. */
public final class RecordRuns implements LiveObject.Saved {
    /** Small enough that writing a part holds up no call. */
    public static final int PART_BYTES = 64 << 10;

    private static final int END = 0;

    private final ArrayDeque<Run> runs = new ArrayDeque<>(4);
    private int next;

    private record Run(int tag, int count, ObjIntConsumer<ByteWriter> writer) {}

    /** Passes each record's tag to a reader, which reads the rest of it. */
    public static void read(ByteReader part, IntConsumer reader) {
        for (int tag = part.u8(); tag != END; tag = part.u8()) {
            reader.accept(tag);
        }
    }

    public static MalformedException unknown(int tag) {
        return new MalformedException("a saved object has a record with the unknown tag " + tag);
    }

    /** Adds records under a tag from 1. The writer is called once for each index, in order. */
    public RecordRuns add(int tag, int count, ObjIntConsumer<ByteWriter> writer) {
        if (count > 0) {
            runs.add(new Run(tag, count, writer));
        }
        return this;
    }

    /** Adds one record that is already written. */
    public RecordRuns add(int tag, ByteWriter record) {
        return add(tag, 1, (out, index) -> out.raw(record.array(), 0, record.size()));
    }

    public RecordRuns add(int tag, long[] numbers) {
        return add(tag, numbers.length, (out, index) -> out.varint(numbers[index]));
    }

    /** Adds a record for each item, written at once because the items may change. */
    public <T> RecordRuns addNow(int tag, Collection<T> items, BiConsumer<T, ByteWriter> writer) {
        ByteWriter all = new ByteWriter();
        int[] starts = new int[items.size() + 1];
        int count = 0;
        for (T item : items) {
            writer.accept(item, all);
            starts[++count] = all.size();
        }
        return add(tag, count, (out, i) -> out.raw(all.array(), starts[i], starts[i + 1] - starts[i]));
    }

    @Override
    public boolean writePart(ByteWriter out) {
        int full = out.size() + PART_BYTES;
        while (!runs.isEmpty() && out.size() < full) {
            Run run = runs.element();
            run.writer.accept(out.u8(run.tag), next++);
            if (next == run.count) {
                runs.remove();
                next = 0;
            }
        }
        out.u8(END);
        return !runs.isEmpty();
    }
}
