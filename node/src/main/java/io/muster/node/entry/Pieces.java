package io.muster.node.entry;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link Commands#PIECE} entries that a replica has applied since the last whole call. They are replicated state: a
 * snapshot's header holds them. A primary logs one long run at a time, and those that it leaves unfinished are dropped
 * by the first entry of the next term.
 */
public final class Pieces {
    private final List<Entry> entries = new ArrayList<>(0);
    private long bytes;

    public long bytes() {
        return bytes;
    }

    public List<Entry> toList() {
        return List.copyOf(entries);
    }

    public void restore(List<Entry> saved) {
        clear();
        saved.forEach(this::add);
    }

    public void add(Entry piece) {
        entries.add(piece);
        bytes += piece.bytes().length;
    }

    /** Comes before each entry is applied. */
    public void dropUnlessOfTerm(long term) {
        if (bytes > 0 && entries.getFirst().term() != term) {
            clear();
        }
    }

    /** The pieces, and then their {@link Commands#LAST_PIECE}, for {@link #join}. */
    public List<Entry> take(Entry last) {
        add(last);
        List<Entry> all = toList();
        clear();
        return all;
    }

    /** The {@link Commands#CALLS} entry that they were cut from. */
    public static Entry join(List<Entry> pieces) {
        Entry last = pieces.getLast();
        ByteReader end = Commands.Calls.read(last).envelopes();
        int size = pieces.stream().mapToInt(piece -> piece.bytes().length - 1).sum();
        ByteWriter out = new ByteWriter(1 + size).u8(Commands.CALLS).raw(last.bytes(), 1, end.position() - 1);
        for (Entry piece : pieces.subList(0, pieces.size() - 1)) {
            out.raw(piece.bytes(), 1, piece.bytes().length - 1);
        }
        return new Entry(
                last.term(),
                out.raw(end.array(), end.position(), end.remaining()).array());
    }

    private void clear() {
        entries.clear();
        bytes = 0;
    }
}
