package io.muster.state.namespace;

import static io.muster.protocol.Invariants.invariant;

import io.muster.objects.core.LiveObject;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import io.muster.state.api.GroupState;
import io.muster.state.core.Hashes;
import io.muster.state.core.QuotaRoom;
import io.muster.state.core.SnapshotFormat;
import io.muster.state.table.CopyOnWrite;
import io.muster.state.table.Item;
import io.muster.state.table.KeyTable;
import io.muster.state.table.SavedItem;
import io.muster.state.table.SharedResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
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

    private static final int FETCHED_TOGETHER = 64;

    /** About what a saved item takes before it keeps anything. */
    private static final int SAVED_ITEM_BYTES = 256;

    /** An item that is yet to be written. */
    private static final class Saved {
        final Item live;
        final SavedItem item;
        final long weight;
        long countedBytes;
        boolean stale;
        boolean removed;

        Saved(Item live, long namespace) {
            this.live = live;
            weight = live.weight;
            item = live.save(namespace);
        }

        long keptBytes() {
            long kept = item.keptBytes();
            return SAVED_ITEM_BYTES
                    + Math.max(0, kept)
                    + (removed ? Math.max(weight, live.weight) : kept < 0 ? weight : 0);
        }
    }

    private record Table(long namespace, KeyTable<? extends Item> items) {}

    private final int number;
    private final int version;
    private final CopyOnWrite snapshots;
    private final ByteWriter out = new ByteWriter(256);
    private final Queue<Table> tables = new ArrayDeque<>();

    private final Queue<Saved> saved = new ArrayDeque<>();

    /** Those of them that calls have changed. Until then an item shares all that it holds with the state. */
    private final IdentityHashMap<Item, Saved> changed = new IdentityHashMap<>();

    /** Those that have changed since they were last asked what they keep. */
    private final List<Saved> stale = new ArrayList<>();

    /** For each namespace that the walk has yet to leave, what it held if it has been dropped. */
    private final NavigableMap<Long, Long> droppedBytes = new TreeMap<>();

    private long keptBytes;
    private long reportedBytes;
    private boolean spoilt;
    private long cursor;

    // The segment that the walk has reached, and how far into it.
    private long reachedNamespace;
    private @Nullable Item[] reached = {};
    private int passed;

    /** Keeps the compiler from dropping loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    /** The result whose pieces follow the last record. */
    private @Nullable Object longResult;

    private int nextPiece;
    private int chunks;
    private int results;
    private long digest;
    private boolean written;
    private boolean closed;

    public OpenSnapshot(int number, int start, int end, GroupNamespaces namespaces, Consumer<ByteWriter> firstEntries) {
        this.number = number;
        version = namespaces.clocks.version;
        snapshots = namespaces.snapshots;
        beginChunk();
        namespaces.write(out.u8(SnapshotFormat.HEADER).varint(start).varint(end));
        firstEntries.accept(out);
        if (namespaces.overQuota().length > 0) {
            PackedLongs.write(out.u8(SnapshotFormat.OVER_QUOTA), namespaces.overQuota());
        }
        if (namespaces.goneBack().length > 0) {
            PackedLongs.write(out.u8(SnapshotFormat.GONE_BACK), namespaces.goneBack());
        }
        namespaces
                .reopenings()
                .forEach((generation, time) ->
                        out.u8(SnapshotFormat.REOPENED).varint(generation).varint(time));
        if (namespaces.clocks.era != 0) {
            out.u8(SnapshotFormat.ERA).i32(namespaces.clocks.era);
        }
        if (!namespaces.clocks.quotaRoom.equals(QuotaRoom.PLENTY)) {
            PackedLongs.write(out.u8(SnapshotFormat.QUOTA_ROOM), namespaces.clocks.quotaRoom.pairs());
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
        if (version >= SnapshotFormat.FIRST_WITH_TIMES) {
            out.u8(SnapshotFormat.TIMES).blob(RoundTimes.save(namespaces));
        }
        for (NamespaceState space : namespaces.all()) {
            droppedBytes.put(space.generation, 0L);
            tables.add(new Table(space.generation, space.objects));
            tables.add(new Table(space.generation, space.clients.table));
        }
    }

    @Override
    public void beforeChange(long namespace, Item item) {
        Saved copy = save(namespace, item);
        Saved first = saved.peek();
        if (copy == null && first != null) {
            copy = first.live.equals(item) ? first : changed.get(item);
        }
        if (copy != null && !copy.stale) {
            changed.put(item, copy);
            copy.stale = true;
            stale.add(copy);
        }
    }

    private @Nullable Saved save(long namespace, Item item) {
        if (item.savedIn == number || written) {
            return null;
        }
        item.savedIn = number;
        Saved copy = new Saved(item, namespace);
        saved.add(copy);
        return copy;
    }

    @Override
    public void onRemoved(Item item) {
        Saved copy = changed.get(item);
        if (copy != null) {
            copy.removed = true;
        }
    }

    @Override
    public void onDropped(long namespace, long bytes) {
        if (droppedBytes.replace(namespace, bytes) != null) {
            keptBytes += bytes;
        }
    }

    @Override
    public void onKept(long bytes) {
        keptBytes += bytes;
    }

    @Override
    public long keptBytes() {
        askChanged();
        reportedBytes = keptBytes;
        return closed ? 0 : keptBytes;
    }

    @Override
    public void limitByRoom(long freeBytes) {
        askChanged();
        if (spoilt || keptBytes - reportedBytes > LiveObject.Saved.mostKeptAtOnce(freeBytes)) {
            spoilt = true;
            abandon();
        }
    }

    @Override
    public boolean isSpoilt() {
        askChanged();
        return spoilt;
    }

    private void askChanged() {
        stale.forEach(this::ask);
        stale.clear();
        Saved first = saved.peek();
        if (first != null && first.countedBytes > 0) {
            ask(first); // It keeps less as it is written.
        }
    }

    private void ask(Saved copy) {
        long kept = copy.keptBytes();
        keptBytes += kept - copy.countedBytes;
        copy.countedBytes = kept;
        copy.stale = false;
        spoilt |= copy.item.isSpoilt();
    }

    @Override
    public void writeResult(ByteWriter to, SharedResult result) {
        if (result.writtenIn == number) {
            to.varint(result.position + 1L);
        } else {
            result.writtenIn = number;
            result.position = results++;
            longResult = StoredValues.isSavedInPieces(result.stored()) ? result.stored() : null;
            to.varint(0).blob(longResult == null ? result.bytes() : new byte[0]);
        }
    }

    @Override
    public byte @Nullable [] nextChunk() {
        if (written) {
            abandon();
            return null;
        }
        askChanged();
        invariant(!closed && !spoilt, "an abandoned or spoilt snapshot is not read");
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
            changed.clear();
            stale.clear();
            reached = new Item[0];
            longResult = null;
            tables.clear();
            snapshots.closed();
        }
    }

    private void step() {
        Saved next = saved.peek();
        if (longResult != null) {
            writePieceOf(longResult);
        } else if (next != null) {
            if (!next.item.writeNext(out, this)) {
                finish(saved.remove());
            }
        } else if (passed < reached.length) {
            passNext();
        } else if (!tables.isEmpty()) {
            reachNextSegment(tables.element());
        } else {
            out.u8(SnapshotFormat.END);
            written = true;
        }
    }

    private void writePieceOf(Object result) {
        int section = out.u8(SnapshotFormat.RESULT_PIECE).beginSection();
        nextPiece = StoredValues.save(result, out, nextPiece, out.size() + RecordRuns.PART_BYTES);
        out.endSection(section);
        out.bool(nextPiece == 0);
        longResult = nextPiece == 0 ? null : result;
    }

    private void passNext() {
        if (passed % FETCHED_TOGETHER == 0) {
            sink = Item.touchAll(
                    reached, passed, Math.min(reached.length, passed + FETCHED_TOGETHER), StoredObject.DEPTH);
        }
        Item item = reached[passed];
        reached[passed++] = null;
        if (item != null) {
            save(reachedNamespace, item);
        }
    }

    private void finish(Saved done) {
        digest += done.item.digest();
        if (done.countedBytes > 0) {
            keptBytes -= done.countedBytes;
            changed.remove(done.live);
        }
    }

    private void reachNextSegment(Table table) {
        reachedNamespace = table.namespace;
        while (droppedBytes.firstKey() < reachedNamespace) {
            keptBytes -= droppedBytes.pollFirstEntry().getValue();
        }
        reached = table.items.copySegment(cursor);
        passed = 0;
        cursor = table.items.keyAfterSegment(cursor);
        if (cursor == KeyTable.END) {
            tables.remove();
            cursor = 0;
        }
    }

    private void beginChunk() {
        out.varint(version).varint(chunks++);
    }
}
