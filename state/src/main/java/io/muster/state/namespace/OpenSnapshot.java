package io.muster.state.namespace;

import static io.muster.protocol.Invariants.invariant;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import io.muster.state.api.GroupState;
import io.muster.state.core.Hashes;
import io.muster.state.core.SnapshotFormat;
import io.muster.state.table.CopyOnWrite;
import io.muster.state.table.Item;
import io.muster.state.table.KeyTable;
import io.muster.state.table.SavedItem;
import io.muster.state.table.SharedResult;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot being written. It walks the tables a segment at a time, and each item that existed at the freeze is saved
 * once: by the walk, or earlier if it is about to change. The digest is the sum of the items' own, so their order does
 * not matter.
 */
public final class OpenSnapshot implements GroupState.Snapshot, CopyOnWrite.Open, SavedItem.ResultWriter {
    /** Bounds a chunk's time when most items are passed over. */
    private static final int MAX_STEPS_PER_CHUNK = 2048;

    /** What a smaller item keeps alive is guessed once, as asking millions of them would take too long. */
    private static final int ASKED_FROM_BYTES = 64 << 10;

    private record Saved(SavedItem item, long guessedBytes, boolean asked) {
        long keptBytes() {
            return asked ? item.keptBytes() : guessedBytes;
        }
    }

    private record Table(long namespace, KeyTable<? extends Item> items) {}

    private final int number;
    private final CopyOnWrite snapshots;
    private final ByteWriter out = new ByteWriter(256);
    private final Queue<Table> tables = new ArrayDeque<>();
    private final Queue<Item> reached = new ArrayDeque<>();
    private final Queue<Saved> saved = new ArrayDeque<>();
    private final Queue<SavedItem> asked = new ArrayDeque<>();
    private long guessedBytes;

    /** The item that the walk is writing, until a call changes it. It shares all that it holds with the state. */
    private @Nullable Item unchanged;

    private long cursor;
    private long reachedNamespace;
    private int chunks;
    private int results;
    private long digest;
    private boolean written;
    private boolean closed;

    public OpenSnapshot(int number, int start, int end, GroupNamespaces namespaces, Consumer<ByteWriter> firstEntries) {
        this.number = number;
        snapshots = namespaces.snapshots;
        beginChunk();
        namespaces.write(out.u8(SnapshotFormat.HEADER).varint(start).varint(end));
        firstEntries.accept(out);
        if (namespaces.overQuota().length > 0) {
            PackedLongs.write(out.u8(SnapshotFormat.OVER_QUOTA), namespaces.overQuota());
        }
        if (namespaces.clocks.retiredNumber > 0) {
            out.u8(SnapshotFormat.RETIRED_NUMBER).varint(namespaces.clocks.retiredNumber);
        }
        if (namespaces.clocks.faults > 0) {
            out.u8(SnapshotFormat.FAULTS).varint(namespaces.clocks.faults);
        }
        out.u8(SnapshotFormat.CHARGED).varint(namespaces.clocks.charged);
        if (namespaces.clocks.overdrawn) {
            out.u8(SnapshotFormat.OVERDRAWN);
        }
        digest = Hashes.of(out.array(), 0, out.size());
        for (NamespaceState space : namespaces.all()) {
            tables.add(new Table(space.generation, space.objects));
            tables.add(new Table(space.generation, space.clients.table));
        }
    }

    @Override
    public void beforeChange(long namespace, Item item) {
        if (item.equals(unchanged)) {
            unchanged = null;
        }
        save(namespace, item);
    }

    private void save(long namespace, Item item) {
        if (item.savedIn != number && !written) {
            item.savedIn = number;
            SavedItem copy = item.save(namespace);
            long kept = copy.keptBytes();
            boolean isAsked = kept >= 0 && item.weight >= ASKED_FROM_BYTES;
            long guess = isAsked ? 0 : Math.max(kept, item.weight);
            saved.add(new Saved(copy, guess, isAsked));
            guessedBytes += guess;
            if (isAsked) {
                asked.add(copy);
            }
        }
    }

    @Override
    public void onRemoved(long bytes) {
        guessedBytes += bytes;
    }

    @Override
    public long keptBytes() {
        if (closed) {
            return 0;
        }
        long kept =
                guessedBytes + asked.stream().mapToLong(SavedItem::keptBytes).sum();
        return unchanged == null ? kept : kept - saved.element().keptBytes();
    }

    @Override
    public void writeResult(ByteWriter to, SharedResult result) {
        if (result.writtenIn == number) {
            to.varint(result.position + 1L);
        } else {
            result.writtenIn = number;
            result.position = results++;
            to.varint(0).blob(result.bytes);
        }
    }

    @Override
    public byte @Nullable [] nextChunk() {
        if (written) {
            abandon();
            return null;
        }
        invariant(!closed, "an abandoned snapshot is not read");
        for (int steps = 0;
                steps < MAX_STEPS_PER_CHUNK && out.size() < SnapshotFormat.CHUNK_BYTES && !written;
                steps++) {
            step();
        }
        byte[] chunk = out.take();
        beginChunk();
        return chunk;
    }

    @Override
    public long digest() {
        invariant(written, "a digest is of a whole snapshot");
        return digest;
    }

    @Override
    public void abandon() {
        if (!closed) {
            closed = true;
            saved.forEach(each -> each.item.abandon());
            saved.clear();
            unchanged = null;
            asked.clear();
            reached.clear();
            tables.clear();
            snapshots.closed();
        }
    }

    private void step() {
        Saved next = saved.peek();
        if (next != null) {
            if (!next.item.writeNext(out, this)) {
                finish(saved.remove());
            }
        } else if (!reached.isEmpty()) {
            Item item = reached.remove();
            save(reachedNamespace, item);
            unchanged = saved.isEmpty() ? null : item;
        } else if (!tables.isEmpty()) {
            reachNextSegment(tables.element());
        } else {
            out.u8(SnapshotFormat.END);
            written = true;
        }
    }

    private void finish(Saved done) {
        unchanged = null;
        digest += done.item.digest();
        guessedBytes -= done.guessedBytes;
        if (done.asked) {
            asked.remove();
        }
    }

    private void reachNextSegment(Table table) {
        reachedNamespace = table.namespace;
        cursor = table.items.visitSegment(cursor, (item, key) -> reached.add(item));
        if (cursor == KeyTable.END) {
            tables.remove();
            cursor = 0;
        }
    }

    private void beginChunk() {
        out.varint(SnapshotFormat.VERSION).varint(chunks++);
    }
}
