package io.muster.node.group;

import io.muster.node.relay.Envelopes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The calls that a primary has gathered for its log, cut into entries. */
final class Batch {
    /** An entry is applied in one go, so it is kept to what takes a fraction of a millisecond. */
    static final int ENTRY_BYTES = 16 << 10;

    /** A batch this large has nothing to gain by waiting. */
    private static final int FULL_BYTES = 256 << 10;

    /** Merges wait for company up to this much, which is summed in a fraction of a millisecond. */
    private static final int MAX_UNFOLDED_BYTES = 2 << 20;

    private final ByteWriter gathered = new ByteWriter();
    private final IntArrayList entryEnds = new IntArrayList();
    private final Folds folds = new Folds();
    private final Envelopes envelopes = new Envelopes();

    /** Receives each entry's envelopes, which are valid until it returns. */
    interface Entries {
        void accept(byte[] envelopes, int from, int to);
    }

    int bytes() {
        return gathered.size() + folds.heldBytes();
    }

    boolean isEmpty() {
        return bytes() == 0;
    }

    boolean isFull() {
        return gathered.size() >= FULL_BYTES;
    }

    /** Adds a run of calls that are sent for the first time. The bytes are kept, and must not change. */
    void addNew(byte[] bytes, int offset, int length) {
        int copied = offset;
        for (envelopes.wrap(bytes, offset, length); foldsAnother(); copied = envelopes.end()) {
            gathered.raw(bytes, copied, envelopes.start() - copied);
        }
        gathered.raw(bytes, copied, offset + length - copied);
        cutIfDue();
        if (folds.heldBytes() >= MAX_UNFOLDED_BYTES) {
            folds.drainTo(gathered, this::cutIfDue);
        }
    }

    /** Adds the run's current call. It is never folded, so the members of a refused fold get their own answers. */
    void addRetry(Envelopes run) {
        run.copyTo(gathered);
        cutIfDue();
    }

    /** Gives at least one entry, which may be empty. */
    void drainTo(Entries entries) {
        folds.drainTo(gathered, this::cutIfDue);
        if (entryEnds.isEmpty() || entryEnds.topInt() < gathered.size()) {
            entryEnds.add(gathered.size());
        }
        for (int i = 0, from = 0; i < entryEnds.size(); from = entryEnds.getInt(i++)) {
            entries.accept(gathered.array(), from, entryEnds.getInt(i));
        }
        entryEnds.clear();
        gathered.clear();
    }

    /** Moves on to the next call that is taken for a fold, if there is one. */
    private boolean foldsAnother() {
        try {
            while (envelopes.next()) {
                if (folds.offer(envelopes)) {
                    return true;
                }
            }
            return false;
        } catch (MalformedException e) {
            return false; // The rest is logged as it came, and the replicas report and skip it.
        }
    }

    private void cutIfDue() {
        if (gathered.size() - (entryEnds.isEmpty() ? 0 : entryEnds.topInt()) >= ENTRY_BYTES) {
            entryEnds.add(gathered.size());
        }
    }
}
