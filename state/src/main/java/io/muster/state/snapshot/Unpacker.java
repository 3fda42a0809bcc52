package io.muster.state.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.SavedSums;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.objects.rendezvous.LongRecords;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Values;
import io.muster.state.apply.Gate;
import io.muster.state.apply.PieceLoader;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Hashes;
import io.muster.state.core.Slots;
import io.muster.state.core.SnapshotFormat;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.records.CallRecord;
import io.muster.state.records.NamedWorker;
import io.muster.state.records.SavedTurns;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes one group's snapshot apart into pieces that any group can load, whatever its slots, clock and waiter numbers. It
 * leaves out what dies with the old cluster: its members, its generated clients and all waits but {@link RoundWaits}.
 * Throws {@link io.muster.protocol.MalformedException} on bytes that are no snapshot.
 */
public final class Unpacker {
    // A piece is its first slot, how many slots it concerns, and a blob that starts with a snapshot's tag.
    //   HEADER, TYPE  as in a snapshot
    //   OBJECT  generation, type, name, whether first, a part, whether last, and then its timer and waiters
    //   CLIENT  generation, kind, name, floor, and a worker's turns or a positional client's stamp
    //   RECORD  generation, kind, name, sequence number, fingerprint, form, and a value, a result or a result's hash
    //   RESULT_PIECE  the same up to the fingerprint, then how much of the result has been sent, and more of it
    //   WAITER  generation, kind, name, sequence number, the object's name, the number, time left or -1, and any
    // fingerprint
    // A result's bytes are followed by whether it goes on, or ends as it is, or ends as a sum's saved pieces.

    /** Smaller results go with each of their records, which costs less than remembering where they have been. */
    private static final int REMEMBERED_FROM_BYTES = 256;

    /** Every group's snapshot is read at once, so none may hold much. */
    private static final int LARGEST_HELD_PART_BYTES = 256 << 10;

    /** A longer result is sent in slices, each of which fits one call. */
    private static final int LONGEST_SLICE_BYTES = 3 << 20;

    private static final Map<String, ObjectType> BUILT_IN =
            BuiltInTypes.all().stream().collect(Collectors.toUnmodifiableMap(ObjectType::name, type -> type));

    /** Where pieces go. The writer is reused. */
    public interface Sink {
        void accept(int start, int end, ByteWriter piece);

        /** Comes before a piece for this slot that will take so much more heap than its size suggests. */
        default void expect(int slot, long unpackedBytes) {}
    }

    /** Keeps bytes for later, outside the heap. */
    public interface Spill {
        /** Returns where they are. */
        long put(byte[] bytes, int offset, int length);

        byte[] get(long place);
    }

    /** Of the records that a first attempt's floors freed, a second loads only the positional ones again. */
    private record Sent(long position, int slot, boolean positional) {}

    /**
     * The records that one restore's unpackers have handed on. Two groups may have recorded one number of a client, and
     * a group that takes over from both skips the second.
     */
    public static final class Numbers {
        private static final int BITS = 1 << 26;

        private final BitSet hashes = new BitSet();

        /** Returns true only if the number is surely new. */
        private boolean add(ByteWriter number) {
            int bit = Math.floorMod(Hashes.of(number.array(), 0, number.size()), BITS);
            boolean isNew = !hashes.get(bit);
            hashes.set(bit);
            return isNew;
        }
    }

    private final Sink sink;
    private final Numbers numbersSent;
    private final Spill spill;
    private final GroupNamespaces namespaces = new GroupNamespaces(new GroupClocks(1));
    private final SnapshotParser reader = new SnapshotParser(namespaces, new Pieces());
    private final LongArrayList resultPlaces = new LongArrayList();

    /** By position, where the pieces of long results are. */
    private final Map<Integer, LongArrayList> piecePlaces = new HashMap<>();

    private final LongArrayList floorPlaces = new LongArrayList();
    private final Map<Sent, Long> sentHashes = new HashMap<>();
    private final RoundWaits roundWaits = new RoundWaits();
    private final Set<String> deployedNames = new HashSet<>();
    private final ByteWriter body = new ByteWriter();
    private final ByteWriter piece = new ByteWriter();

    public Unpacker(Sink sink, Spill spill, Numbers numbersSent) {
        this.numbersSent = numbersSent;
        this.sink = sink;
        this.spill = spill;
    }

    public void add(byte[] chunk) {
        reader.add(chunk);
        if (reader.hasEnded()) {
            roundWaits.drain((wait, slot) -> {
                body.raw(wait);
                emit(slot, slot + 1);
            });
            sentHashes.clear();
            piecePlaces.clear();
            resultPlaces.clear();
            resultPlaces.trim();
        }
    }

    /**
     * Hands on the clients' floors. They must follow the records of every group's snapshot, since a floor frees results
     * that a later record might refer to. They go twice, since only the highest of a worker's floors shows which groups'
     * records are from before its checkpoint.
     */
    public static void finish(Collection<Unpacker> ofAllGroups) {
        for (int pass = 0; pass < 2; pass++) {
            ofAllGroups.forEach(Unpacker::emitFloors);
        }
    }

    private void emitFloors() {
        floorPlaces.forEach(place -> {
            body.raw(spill.get(place));
            emit(reader.start(), reader.end());
        });
    }

    private void emit(int fromSlot, int toSlot) {
        piece.varint(fromSlot).varint(toSlot - fromSlot).varint(body.size()).raw(body.array(), 0, body.size());
        sink.accept(fromSlot, toSlot, piece);
        piece.clear();
        body.clear();
    }

    private final class Pieces implements SnapshotParser.Visitor {
        // The item being read.
        private byte[] identity = {};
        private boolean wanted;
        private boolean positional;
        private @Nullable ObjectType builtIn;
        private long objectGeneration;
        private byte[] objectName = {};
        private int slot;
        private boolean first;
        private ToLongFunction<ByteReader> weigher = _ -> 0;

        /** Held back until it is known whether it is the last. An empty one stands in for a large one that has gone. */
        private byte @Nullable [] heldPart;

        private long timer;
        private final LongArrayList waiters = new LongArrayList();

        @Override
        public void header() {
            namespaces.write(
                    body.u8(SnapshotFormat.HEADER).varint(reader.start()).varint(reader.end()));
            emit(reader.start(), reader.end());
        }

        @Override
        public void goneBack(long generation) {
            body.u8(SnapshotFormat.GONE_BACK).varint(generation);
            emit(0, Slots.COUNT); // The verdict may not have reached every group yet.
        }

        @Override
        public void retiredNumber(long number) {
            body.u8(SnapshotFormat.RETIRED_NUMBER).varint(number);
            emit(reader.start(), reader.end());
        }

        @Override
        public void type(ByteReader saved) {
            deployedNames.add(saved.duplicate().text());
            body.u8(SnapshotFormat.TYPE).raw(saved);
            emit(reader.start(), reader.end());
        }

        @Override
        public void object(long generation, ByteReader type, byte[] name, long key) {
            byte[] typeName = type.raw(type.remaining());
            identity = body.varint(generation).blob(typeName).blob(name).take();
            wanted = !new String(typeName, UTF_8).equals(Gate.CLUSTER_TYPE);
            slot = Slots.ofKey(key);
            first = true;
            builtIn = builtInNamed(new String(typeName, UTF_8));
            weigher = builtIn == null ? _ -> 0 : builtIn.create().partWeigher();
            objectGeneration = generation;
            objectName = name;
            // Only an object with a timer moves to the new clock, and the directory keeps times that need none.
            timer = slot == Slots.DIRECTORY ? namespaces.clocks.now : -1;
            waiters.clear();
        }

        @Override
        public void part(ByteReader part) {
            if (LiveAllreduce.TYPE.equals(builtIn)) {
                LongRecords.cut(part, this::addPart);
            } else {
                addPart(part);
            }
        }

        private void addPart(ByteReader part) {
            if (heldPart != null && heldPart.length > 0) {
                emitPart(new ByteReader(heldPart), false);
            }
            if (part.remaining() < LARGEST_HELD_PART_BYTES) {
                heldPart = part.raw(part.remaining());
            } else {
                emitPart(part, false);
                heldPart = new byte[0];
            }
        }

        @Override
        public void timer(long number, long time) {
            timer = time;
        }

        @Override
        public void waiter(long number, long limit, int kind, byte @Nullable [] client, long sequence) {
            if (client == null || !RoundWaits.includes(builtIn, kind)) {
                waiters.add(number);
                return;
            }
            long millisLeft = limit == GroupClocks.NEVER ? -1 : Math.max(0, limit - namespaces.clocks.now);
            roundWaits.addWaiter(
                    body.varint(objectGeneration)
                            .u8(kind)
                            .blob(client)
                            .varint(sequence)
                            .take(),
                    slot,
                    new ByteWriter().blob(objectName).varint(number).signed(millisLeft));
        }

        @Override
        public void client(long generation, int kind, byte[] name, SnapshotParser.ClientNumbers numbers) {
            identity = body.varint(generation).u8(kind).blob(name).take();
            wanted = kind != CallHeader.GENERATED;
            positional = kind == CallHeader.POSITIONAL;
            if (kind == CallHeader.NUMBERED) {
                worker(name, numbers.floor(), numbers.turns().inNewCluster());
            } else if (wanted && numbers.floor() > 0) {
                body.u8(SnapshotFormat.CLIENT).raw(identity).varint(numbers.floor());
                if (positional) {
                    body.varint(numbers.stamp());
                }
                floorPlaces.add(spill.put(body.array(), 0, body.size()));
                body.clear();
            }
        }

        private void worker(byte[] name, long floor, SavedTurns turns) {
            if (!turns.choosesNumbers()) {
                // After a salvage its own group may not know that it has run, and would give a rerun the first turn.
                int ownSlot = NamedWorker.slotOf(name);
                SavedTurns.BEGUN.write(
                        body.u8(SnapshotFormat.CLIENT).raw(identity).varint(1));
                emit(ownSlot, ownSlot + 1);
            }
            if (floor > 1 || !turns.equals(SavedTurns.NONE)) {
                turns.write(body.u8(SnapshotFormat.CLIENT).raw(identity).varint(floor));
                floorPlaces.add(spill.put(body.array(), 0, body.size()));
                body.clear();
            }
        }

        @Override
        public void result(ByteReader bytes) {
            resultPlaces.add(spill.put(bytes.array(), bytes.position(), bytes.remaining()));
        }

        @Override
        public void resultPiece(ByteReader saved, boolean isLast) {
            long place = spill.put(saved.array(), saved.position(), saved.remaining());
            piecePlaces
                    .computeIfAbsent(resultPlaces.size(), _ -> new LongArrayList())
                    .add(place);
            if (isLast) {
                resultPlaces.add(place);
            }
        }

        @Override
        public void record(CallRecord record) {
            if (!wanted) {
                return;
            }
            boolean isFirst =
                    numbersSent.add(body.u8(SnapshotFormat.RECORD).raw(identity).varint(record.sequence));
            if (record.form == CallRecord.PARKED) {
                body.clear();
                roundWaits.addRecord(body.raw(identity).varint(record.sequence).take(), record.fingerprint);
                return;
            }
            body.i64(record.fingerprint);
            if (record.form == CallRecord.SHARED) {
                writeResult(record, isFirst);
            } else {
                record.writeValue(body.u8(record.form | record.mark));
            }
            emit(record.slot, record.slot + 1);
        }

        @Override
        public void endItem() {
            if (heldPart != null) {
                emitPart(new ByteReader(heldPart), true);
                heldPart = null;
            }
        }

        /** A deployed type may have the name of a built-in one that is newer, and then hides it. */
        private @Nullable ObjectType builtInNamed(String typeName) {
            return deployedNames.contains(typeName) ? null : BUILT_IN.get(typeName);
        }

        private Object storedAt(int position) {
            LongArrayList places = piecePlaces.get(position);
            if (places == null) {
                return spill.get(resultPlaces.getLong(position));
            }
            Object stored = null;
            for (long place : places) {
                stored = SavedSums.readPiece(stored, new ByteReader(spill.get(place)));
            }
            return Objects.requireNonNull(stored);
        }

        /** Its pieces go as a result that holds bytes, since a record keeps them until the last has come. */
        private void writeSum(CallRecord record, int position) {
            ByteWriter pieces = new ByteWriter();
            SavedSums scales = new SavedSums();
            long heapBytes = 0;
            for (long place : Objects.requireNonNull(piecePlaces.get(position))) {
                byte[] saved = spill.get(place);
                ByteReader in = new ByteReader(saved);
                heapBytes += pieces.size() == 0 ? scales.weighFirstPiece(in) : scales.weighLaterPiece(in);
                pieces.blob(saved);
            }
            writeSlices(record, Values.result(pieces.toArray()), PieceLoader.ENDS_AS_SUM);
            sink.expect(record.slot, Math.max(0, heapBytes - pieces.size()));
        }

        /** Leaves the last slice to be emitted. They are of one length, so that none is short enough to wait for a batch. */
        private void writeSlices(CallRecord record, byte[] result, int ending) {
            int length = Math.ceilDiv(result.length, Math.ceilDiv(result.length, LONGEST_SLICE_BYTES));
            body.u8(CallRecord.SHARED | record.mark)
                    .varint(length)
                    .raw(result, 0, length)
                    .u8(length < result.length ? PieceLoader.GOES_ON : ending);
            for (int from = length; from < result.length; from += length) {
                emit(record.slot, record.slot + 1);
                int to = Math.min(result.length, from + length);
                body.u8(SnapshotFormat.RESULT_PIECE)
                        .raw(identity)
                        .varint(record.sequence)
                        .i64(record.fingerprint);
                body.varint(from)
                        .varint(to - from)
                        .raw(result, from, to - from)
                        .u8(to < result.length ? PieceLoader.GOES_ON : ending);
            }
        }

        private void writeResult(CallRecord record, boolean willBeLoaded) {
            Sent sent = new Sent(record.value, record.slot, positional);
            Long hash = sentHashes.get(sent);
            if (hash != null) {
                body.u8(PieceLoader.SENT_BEFORE | record.mark).i64(hash);
                return;
            }
            Object stored = storedAt((int) sent.position);
            byte[] result = StoredValues.result(stored);
            if (stored instanceof Accumulator) { // The old cluster may have had room for it only as a sum's terms.
                writeSum(record, (int) sent.position);
            } else {
                writeSlices(record, result, PieceLoader.ENDS);
            }
            if (willBeLoaded && result.length >= REMEMBERED_FROM_BYTES) {
                sentHashes.put(sent, Hashes.of(result, 0, result.length));
            }
        }

        private void emitPart(ByteReader part, boolean last) {
            if (wanted) {
                if (part.hasMore()) {
                    sink.expect(slot, weigher.applyAsLong(part.duplicate()));
                }
                body.u8(SnapshotFormat.OBJECT)
                        .raw(identity)
                        .bool(first)
                        .varint(part.remaining())
                        .raw(part)
                        .bool(last);
                if (last) {
                    body.signed(timer)
                            .varint(timer < 0 ? 0 : namespaces.clocks.now)
                            .varint(waiters.size());
                    for (int i = waiters.size() - 1;
                            i >= 0;
                            i--) { // Latest first, so that none moves up and is served.
                        body.varint(waiters.getLong(i));
                    }
                }
                emit(slot, slot + 1);
                first = false;
            }
        }
    }
}
