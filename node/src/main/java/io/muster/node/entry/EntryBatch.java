package io.muster.node.entry;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;

/** The calls that a primary has gathered for its log, cut into entries. */
public final class EntryBatch {
    /** An entry is applied in one go, so it is kept to what takes a fraction of a millisecond. */
    public static final int ENTRY_BYTES = 16 << 10;

    /** A batch this large has nothing to gain by waiting. */
    public static final int FULL_BYTES = 256 << 10;

    private final ByteWriter gathered = new ByteWriter();
    private final IntArrayList entryEnds = new IntArrayList();

    public int bytes() {
        return gathered.size();
    }

    public boolean isEmpty() {
        return gathered.isEmpty();
    }

    public boolean isFull() {
        return gathered.size() >= FULL_BYTES;
    }

    /** Copies a run of whole envelopes. */
    public void add(Payload run) {
        run.writeTo(gathered);
        if (gathered.size() - (entryEnds.isEmpty() ? 0 : entryEnds.topInt()) >= ENTRY_BYTES) {
            entryEnds.add(gathered.size());
        }
    }

    /** Gives at least one entry, which may be empty. */
    public void drainTo(Consumer<Payload> entries) {
        if (entryEnds.isEmpty() || entryEnds.topInt() < gathered.size()) {
            entryEnds.add(gathered.size());
        }
        for (int i = 0, from = 0; i < entryEnds.size(); from = entryEnds.getInt(i++)) {
            entries.accept(Payload.copyOf(gathered.array(), from, entryEnds.getInt(i) - from));
        }
        entryEnds.clear();
        gathered.clear();
    }
}
