package io.muster.state.snapshot;

import static io.muster.state.core.SnapshotFormat.readNumber;
import static io.muster.state.core.SnapshotFormat.require;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.PackedLongs;
import io.muster.state.apply.Gate;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.QuotaRoom;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.core.SnapshotFormat;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.records.CallRecord;
import io.muster.state.records.SavedTurns;
import io.muster.state.types.StoredType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses a snapshot of any version that this build reads, and hands its entries to a visitor. It keeps nothing of what it
 * has read. Throws {@link MalformedException} on bytes that are no snapshot.
 */
final class SnapshotParser {
    /** A reader that is passed in is valid until the method returns. */
    interface Visitor {
        /** The clocks and the sealed and dropped generations have been read into the namespaces. */
        default void header() {}

        default void type(ByteReader saved) {}

        default void gate(Gate gate) {}

        default void retiredNumber(long number) {}

        default void goneBack(long generation) {}

        default void times(byte[] saved) {}

        default void object(long generation, ByteReader type, byte[] name, long key) {}

        default void part(ByteReader part) {}

        default void timer(long number, long time) {}

        /** The client is null for an unrecorded call. */
        default void waiter(long number, long limit, int kind, byte @Nullable [] client, long sequence) {}

        default void client(long generation, int kind, byte[] name, ClientNumbers numbers) {}

        default void replacedWithdrawals(long[] pairs) {}

        /** The next of the snapshot's results, just before the first record that holds it. */
        default void result(ByteReader bytes) {}

        /** The same for a long one, which comes in pieces for {@code SavedSums.readPiece}. */
        default void resultPiece(ByteReader piece, boolean isLast) {}

        /** The value of a {@link CallRecord#SHARED} record is its result's position. The record is reused. */
        default void record(CallRecord record) {}

        /** The object or client has no more entries. */
        default void endItem() {}
    }

    record ClientNumbers(long floor, long stamp, long touchedAt, long reviewAt, SavedTurns turns) {}

    private static final int NO_ITEM = 0;

    private final GroupNamespaces namespaces;
    private final Visitor visitor;
    private final ByteReader slice = new ByteReader(new byte[0]);
    private final CallRecord record = new CallRecord();
    private int chunks;
    private int start;
    private int end;
    private int results;
    private boolean ended;

    /** Whether the last record is held back until its result has come. */
    private boolean awaitsResult;

    /** The tag that began the item being read. */
    private int item = NO_ITEM;

    SnapshotParser(GroupNamespaces namespaces, Visitor visitor) {
        this.namespaces = namespaces;
        this.visitor = visitor;
    }

    int start() {
        return start;
    }

    int end() {
        return end;
    }

    int version() {
        return namespaces.clocks.version;
    }

    boolean hasEnded() {
        return ended;
    }

    void add(byte[] chunk) {
        ByteReader in = new ByteReader(chunk);
        namespaces.clocks.version = Math.max(namespaces.clocks.version, SnapshotFormat.open(in, chunks));
        if (chunks++ == 0) {
            readHeader(in);
        }
        while (in.hasMore()) {
            require(!ended, "it goes on after its end");
            require(awaitsResult == (in.peek() == SnapshotFormat.RESULT_PIECE), "a result's pieces are out of place");
            switch (in.u8()) {
                case SnapshotFormat.TYPE -> visitor.type(StoredType.skip(in));
                case SnapshotFormat.GATE -> visitor.gate(Gate.read(in));
                case SnapshotFormat.CHARGED -> namespaces.clocks.charged = readNumber(in);
                case SnapshotFormat.FAULTS -> namespaces.clocks.faults = readNumber(in);
                case SnapshotFormat.OVERDRAWN -> namespaces.clocks.overdrawn = true;
                case SnapshotFormat.QUOTA_ROOM -> namespaces.clocks.quotaRoom = QuotaRoom.ofPairs(PackedLongs.read(in));
                case SnapshotFormat.OVER_QUOTA -> namespaces.setOverQuota(PackedLongs.read(in));
                case SnapshotFormat.GONE_BACK -> {
                    for (long generation : PackedLongs.read(in)) {
                        namespaces.markGoneBack(generation, Replies.NONE);
                        visitor.goneBack(generation);
                    }
                }
                case SnapshotFormat.REOPENED -> namespaces.reopen(readNumber(in), readNumber(in));
                case SnapshotFormat.TIMES -> visitor.times(in.blob());
                case SnapshotFormat.ERA -> namespaces.clocks.era = in.i32();
                case SnapshotFormat.RETIRED_NUMBER -> {
                    namespaces.clocks.retire(readNumber(in));
                    visitor.retiredNumber(namespaces.clocks.retiredNumber);
                }
                case SnapshotFormat.OBJECT -> readObject(in);
                case SnapshotFormat.PART -> readPart(in);
                case SnapshotFormat.TIMER -> readTimer(in);
                case SnapshotFormat.WAITER -> readWaiter(in);
                case SnapshotFormat.CLIENT -> readClient(in);
                case SnapshotFormat.WITHDRAWALS -> readWithdrawals(in);
                case SnapshotFormat.RECORD -> readRecord(in);
                case SnapshotFormat.RESULT_PIECE -> readResultPiece(in);
                case SnapshotFormat.END -> {
                    beginItem(NO_ITEM);
                    ended = true;
                }
                default -> require(false, "an entry has an unknown tag");
            }
        }
    }

    private void readHeader(ByteReader in) {
        require(in.u8() == SnapshotFormat.HEADER, "it has no header");
        start = in.upTo(Slots.DIRECTORY);
        end = in.upTo(Slots.DIRECTORY + 1);
        require(start < end, "it has no slots");
        namespaces.restore(in);
        visitor.header();
    }

    private void readObject(ByteReader in) {
        beginItem(SnapshotFormat.OBJECT);
        long generation = readNumber(in);
        ByteReader type = slice(in, in.count());
        byte[] name = in.blob();
        long key = type.peek() == Operation.SYSTEM_PREFIX && !Slots.isStaged(name, 0, name.length)
                ? Slots.keyIn(Slots.DIRECTORY, name, 0, name.length)
                : Slots.keyOfName(name, 0, name.length);
        requireOwned(Slots.ofKey(key));
        visitor.object(generation, type, name, key);
    }

    private void readPart(ByteReader in) {
        requireItem(SnapshotFormat.OBJECT);
        visitor.part(slice(in, in.i32()));
    }

    private void readTimer(ByteReader in) {
        requireItem(SnapshotFormat.OBJECT);
        visitor.timer(readNumber(in), readNumber(in));
    }

    private void readWaiter(ByteReader in) {
        requireItem(SnapshotFormat.OBJECT);
        long number = readNumber(in);
        long limit = readNumber(in);
        int kind = in.upTo(CallHeader.LAST_KIND);
        byte[] client = kind == CallHeader.UNRECORDED ? null : in.blob();
        visitor.waiter(
                number, limit == 0 ? GroupClocks.NEVER : limit - 1, kind, client, client == null ? 0 : readNumber(in));
    }

    private void readClient(ByteReader in) {
        beginItem(SnapshotFormat.CLIENT);
        long generation = readNumber(in);
        int kind = in.upTo(CallHeader.LAST_KIND);
        byte[] name = in.blob();
        ClientNumbers numbers = new ClientNumbers(
                readNumber(in),
                readNumber(in),
                readNumber(in),
                readNumber(in),
                kind == CallHeader.NUMBERED ? SavedTurns.read(in) : SavedTurns.NONE);

        visitor.client(generation, kind, name, numbers);
    }

    private void readWithdrawals(ByteReader in) {
        requireItem(SnapshotFormat.CLIENT);
        long[] pairs = new long[2 * in.count()];
        Arrays.setAll(pairs, _ -> readNumber(in));
        visitor.replacedWithdrawals(pairs);
    }

    private void readRecord(ByteReader in) {
        requireItem(SnapshotFormat.CLIENT);
        record.sequence = readNumber(in);

        record.fingerprint = in.i64();
        record.slot = in.natural();
        requireOwned(record.slot);
        int form = record.readMark(in);
        require(form <= CallRecord.PARKED, "a record has an unknown form");
        if (form == CallRecord.SHARED) {
            record.set(form, readResultPosition(in));
        } else {
            record.readValue(form, in);
        }
        if (!awaitsResult) {
            visitor.record(record);
        }
    }

    private void readResultPiece(ByteReader in) {
        ByteReader piece = slice(in, in.i32());
        awaitsResult = !in.bool();
        visitor.resultPiece(piece, !awaitsResult);
        if (!awaitsResult) {
            visitor.record(record);
        }
    }

    private int readResultPosition(ByteReader in) {
        int earlier = in.upTo(results);
        if (earlier > 0) {
            return earlier - 1;
        }
        ByteReader bytes = slice(in, in.count());
        awaitsResult = !bytes.hasMore();
        if (!awaitsResult) {
            visitor.result(bytes);
        }
        return results++;
    }

    private ByteReader slice(ByteReader in, int length) {
        return slice.wrap(in.array(), in.skip(length), length);
    }

    private void beginItem(int tag) {
        if (item != NO_ITEM) {
            visitor.endItem();
        }
        item = tag;
    }

    private void requireItem(int tag) {
        require(item == tag, "an entry is out of place");
    }

    private void requireOwned(int slot) {
        require(start <= slot && slot < end, "it holds a slot that it does not own");
    }
}
