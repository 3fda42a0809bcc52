package io.muster.node.entry;

import io.muster.protocol.Payload;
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
        bytes += piece.length();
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
        Payload end = Commands.Calls.read(last).run();
        byte[] head = last.bytes().slice(0, last.length() - end.length()).toArray();
        head[0] = (byte) Commands.CALLS;
        List<Payload> run = new ArrayList<>();
        pieces.subList(0, pieces.size() - 1)
                .forEach(piece -> run.add(piece.bytes().slice(1, piece.length())));
        run.add(end);
        return new Entry(last.term(), Payload.join(Payload.of(head), Payload.join(run)));
    }

    /** A {@link Commands#CALLS} entry whose envelopes are one chunk. On a follower, that takes a copy of the pieces. */
    static Entry inOneArray(Entry calls) {
        Payload run = Commands.Calls.read(calls).run();
        return new Entry(
                calls.term(),
                Payload.join(calls.bytes().slice(0, calls.length() - run.length()), Payload.of(run.reader())));
    }

    private void clear() {
        entries.clear();
        bytes = 0;
    }
}
