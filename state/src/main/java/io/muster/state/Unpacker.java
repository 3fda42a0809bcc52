package io.muster.state;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes one group's image apart into pieces that any group can load, whatever its slots, clock and waiter numbers. It
 * leaves out what dies with the old cluster: its members, its generated clients and the records of waiting calls.
 * Throws {@link MalformedException} on bytes that are no image.
 */
public final class Unpacker {
    // A piece is its first slot, how many slots it concerns, and a blob that starts with an image's tag.
    //   HEADER, TYPE  as in an image
    //   OBJECT  generation, type, name, whether first, a part, whether last, and then its timer and waiters
    //   CLIENT  generation, kind, name, floor
    //   RECORD  generation, kind, name, sequence number, fingerprint, form, and a value or a result

    /** Where pieces go. The writer is reused. */
    public interface Sink {
        void accept(int start, int end, ByteWriter piece);
    }

    private final Sink sink;
    private final Clocks clocks = new Clocks(1);
    private final List<byte[]> results = new ArrayList<>();
    private final ByteWriter body = new ByteWriter();
    private final ByteWriter piece = new ByteWriter();
    private final CallRecord record = new CallRecord();
    private int chunks;
    private int start;
    private int end;
    private boolean ended;
    private long objects;

    // The item being read.
    private byte[] identity = {};
    private boolean wanted;
    private int slot;
    private boolean first;
    private byte @Nullable [] part;
    private long timer;
    private final LongArrayList waiters = new LongArrayList();

    public Unpacker(Sink sink) {
        this.sink = sink;
    }

    public int start() {
        return start;
    }

    public int end() {
        return end;
    }

    public boolean hasEnded() {
        return ended;
    }

    /** Not counting the system's own. */
    public long objects() {
        return objects;
    }

    public void add(byte[] chunk) {
        ByteReader in = ImageFormat.open(chunk, chunks++);
        while (in.hasMore()) {
            int from = in.position();
            switch (in.u8()) {
                case ImageFormat.HEADER -> {
                    start = in.upTo(Slots.DIRECTORY);
                    end = in.upTo(Slots.DIRECTORY + 1);
                    new Namespaces(clocks).restore(in);
                    body.raw(chunk, from, in.position() - from);
                    emit(start, end);
                }
                case ImageFormat.TYPE -> {
                    OwnType.read(in).write(body.u8(ImageFormat.TYPE));
                    emit(start, end);
                }
                case ImageFormat.GATE -> Gate.read(in);
                case ImageFormat.OBJECT -> readObject(in);
                case ImageFormat.PART -> {
                    emitPart(false);
                    part = in.raw(in.i32());
                }
                case ImageFormat.TIMER -> {
                    in.varint();
                    timer = in.varint();
                }
                case ImageFormat.WAITER -> readWaiter(in);
                case ImageFormat.CLIENT -> readClient(in);
                case ImageFormat.RECORD -> readRecord(in);
                case ImageFormat.END -> {
                    emitPart(true);
                    ended = true;
                }
                default -> ImageFormat.require(false, "an entry has an unknown tag");
            }
        }
    }

    private void readObject(ByteReader in) {
        emitPart(true);
        int from = in.position();
        in.varint();
        String type = in.text();
        byte[] name = in.blob();
        identity = Arrays.copyOfRange(in.array(), from, in.position());
        wanted = !type.equals(Gate.CLUSTER_TYPE);
        slot = start == Slots.DIRECTORY ? start : Slots.ofName(name, 0, name.length);
        objects += start == Slots.DIRECTORY ? 0 : 1;
        first = true;
        timer = -1;
        waiters.clear();
    }

    /** A part is held back until it is known whether it is the last. */
    private void emitPart(boolean last) {
        if (part != null && wanted) {
            body.u8(ImageFormat.OBJECT).raw(identity).bool(first).blob(part).bool(last);
            if (last) {
                body.signed(timer).varint(timer < 0 ? 0 : clocks.now).varint(waiters.size());
                for (int i = waiters.size() - 1; i >= 0; i--) { // Latest first, so that none moves up and is served.
                    body.varint(waiters.getLong(i));
                }
            }
            emit(slot, slot + 1);
            first = false;
        }
        part = null;
    }

    private void readWaiter(ByteReader in) {
        waiters.add(in.varint());
        in.varint(); // Its limit.
        if (in.u8() != CallHeader.UNRECORDED) {
            in.skip(in.count()); // Its client's name and sequence number.
            in.varint();
        }
    }

    private void readClient(ByteReader in) {
        emitPart(true);
        int from = in.position();
        in.varint();
        wanted = in.u8() != CallHeader.GENERATED;
        in.skip(in.count());
        identity = Arrays.copyOfRange(in.array(), from, in.position());
        long floor = in.varint();
        for (int time = 0; time < 3; time++) { // These only serve to forget generated clients.
            in.varint();
        }
        if (wanted && floor > 0) {
            body.u8(ImageFormat.CLIENT).raw(identity).varint(floor);
            emit(start, end);
        }
    }

    private void readRecord(ByteReader in) {
        body.u8(ImageFormat.RECORD).raw(identity).varint(in.varint()).i64(in.i64());
        int recordSlot = in.upTo(Slots.DIRECTORY);
        int form = in.upTo(CallRecord.PARKED);
        body.u8(form);
        if (form == CallRecord.SHARED) {
            int position = in.upTo(results.size());
            if (position == 0) {
                results.add(in.blob());
            }
            if (wanted) {
                body.blob(position == 0 ? results.getLast() : results.get(position - 1));
            }
        } else {
            record.readValue(form, in);
            record.writeValue(body);
        }
        if (wanted && form != CallRecord.PARKED) {
            emit(recordSlot, recordSlot + 1);
        }
        body.clear();
    }

    private void emit(int fromSlot, int toSlot) {
        piece.varint(fromSlot).varint(toSlot - fromSlot).varint(body.size()).raw(body.array(), 0, body.size());
        sink.accept(fromSlot, toSlot, piece);
        piece.clear();
        body.clear();
    }
}
