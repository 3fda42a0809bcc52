package io.muster.storage.log;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Payload;
import io.muster.storage.disk.FilePosition;

/** One item in the log. */
public sealed interface Change {
    /** The most that a change takes beside its array. */
    int OVERHEAD_BYTES = 30;

    void encode(ByteWriter out);

    default Payload encoded() {
        ByteWriter out = new ByteWriter();
        encode(out);
        return out.takePayload();
    }

    /** At least the bytes it takes in the log. */
    default long size() {
        return OVERHEAD_BYTES;
    }

    static Change decode(ByteReader in) {
        int tag = in.u8();
        return switch (tag) {
            case Padding.TAG -> Padding.skip(in);
            case Append.TAG -> new Append(in.i32(), in.i64(), in.i64(), Payload.of(in.blob()));
            case Save.TAG -> new Save(in.i32(), in.blob());
            case Adopt.TAG -> new Adopt(in.i32(), FilePosition.decode(in), in.i64(), in.bool());
            case Erase.TAG -> new Erase(in.i32());
            case Trim.TAG -> new Trim(in.i64());
            case Shelve.TAG -> new Shelve(Shelf.decode(in));
            default -> throw new MalformedException("unknown kind of log item: " + tag);
        };
    }

    record Append(int group, long index, long term, Payload entry) implements Change {
        static final int TAG = 1;

        @Override
        public void encode(ByteWriter out) {
            entry.writeTo(encodeHead(out));
        }

        @Override
        public Payload encoded() {
            return Payload.join(encodeHead(new ByteWriter()).takePayload(), entry);
        }

        private ByteWriter encodeHead(ByteWriter out) {
            return out.u8(TAG).i32(group).i64(index).i64(term).varint(entry.length());
        }

        @Override
        public long size() {
            return (long) OVERHEAD_BYTES + entry.length();
        }
    }

    record Save(int key, byte[] record) implements Change {
        static final int TAG = 2;

        @Override
        public void encode(ByteWriter out) {
            out.u8(TAG).i32(key).blob(record);
        }

        @Override
        public long size() {
            return (long) OVERHEAD_BYTES + record.length;
        }
    }

    /** A snapshot is known by where it ends: the salt names its file, and the offset shows that none is cut off. */
    record Adopt(int group, FilePosition snapshot, long index, boolean keepLater) implements Change {
        static final int TAG = 3;

        @Override
        public void encode(ByteWriter out) {
            snapshot.encode(out.u8(TAG).i32(group));
            out.i64(index).bool(keepLater);
        }
    }

    record Erase(int group) implements Change {
        static final int TAG = 4;

        @Override
        public void encode(ByteWriter out) {
            out.u8(TAG).i32(group);
        }
    }

    /** All the group's entries are now on this shelf, and no longer count where they were. */
    record Shelve(Shelf shelf) implements Change {
        static final int TAG = 6;

        @Override
        public void encode(ByteWriter out) {
            shelf.encode(out.u8(TAG));
        }
    }

    /** Zeros, of which the first is the tag, up to the end of the frame. */
    record Padding(int bytes) implements Change {
        static final int TAG = 0;

        private static Padding skip(ByteReader in) {
            int rest = in.remaining();
            in.skip(rest);
            return new Padding(1 + rest);
        }

        @Override
        public void encode(ByteWriter out) {
            out.raw(new byte[bytes]);
        }

        @Override
        public long size() {
            return bytes;
        }
    }

    /** Says that older segments are not needed, so that their absence is not damage. */
    record Trim(long firstSegment) implements Change {
        static final int TAG = 5;

        @Override
        public void encode(ByteWriter out) {
            out.u8(TAG).i64(firstSegment);
        }
    }
}
