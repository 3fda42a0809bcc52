package io.muster.client.engine;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ElementType;
import io.muster.protocol.Frames;
import io.muster.protocol.Layout;
import io.muster.protocol.Limits;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/** A reply of one dense vector of doubles that takes several reads. Each goes straight into the array that the caller gets. */
final class ArrivingDoubles {
    /** More than what comes before the elements can take. */
    private static final int HEADER_BYTES = 48;

    private static final int BLOCK_BYTES = Layout.of(ElementType.FLOAT64, 0).blockLength() * Double.BYTES;

    /** A successful result, the tag, the type float64, and one dimension. */
    private static final int RESULT_START = Values.PACKED << 8 | 4 << 16 | 1 << 24;

    private static final int DENSE_BLOCK = 0x28;

    final long requestId;
    final long clusterTime;
    private final double[] values;
    private int filledBytes;

    /** Where the block that is being filled ends, in bytes of the elements. */
    private int blockEnd;

    /** The first bytes of an element that a read has cut. */
    private long cutBits;

    private ArrivingDoubles(long requestId, long clusterTime, int length) {
        this.requestId = requestId;
        this.clusterTime = clusterTime;
        values = new double[length];
    }

    /** Takes all of the stream if that is the beginning of such a reply, and otherwise none. */
    static @Nullable ArrivingDoubles begin(ByteReader stream) {
        if (stream.remaining() < HEADER_BYTES) {
            return null;
        }
        ByteReader in = new ByteReader(stream.array(), stream.position(), stream.remaining());
        int end = in.i32() + in.position();
        if (in.u8() != Frames.REPLY) {
            return null;
        }
        long requestId = in.varint();
        long clusterTime = in.varint();
        if (in.i32() != RESULT_START) {
            return null;
        }
        int length = in.upTo(Limits.MAX_VECTOR_LENGTH);
        // A block in any other form would be shorter.
        if (end - in.position()
                != length * Double.BYTES
                        + Layout.of(ElementType.FLOAT64, length).blockCount()) {
            return null;
        }
        ArrivingDoubles arriving = new ArrivingDoubles(requestId, clusterTime, length);
        stream.skip(in.position() - stream.position());
        arriving.fillFrom(stream);
        return arriving;
    }

    /** Takes its share of the stream, and says whether it is now whole. */
    boolean fillFrom(ByteReader stream) {
        int allBytes = values.length * Double.BYTES;
        while (stream.hasMore() && filledBytes < allBytes) {
            if (filledBytes == blockEnd) {
                if (stream.u8() != DENSE_BLOCK) {
                    throw new MalformedException("expected a dense block of doubles");
                }
                blockEnd = Math.min(blockEnd + BLOCK_BYTES, allBytes);
            }
            fillBlockFrom(stream);
        }
        return filledBytes == allBytes;
    }

    private void fillBlockFrom(ByteReader stream) {
        takeBytes(stream, Math.min(-filledBytes & (Double.BYTES - 1), stream.remaining()));
        int count = Math.min(stream.remaining(), missingBytes()) / Double.BYTES;
        LittleEndian.view(stream.array(), stream.skip(count * Double.BYTES), count * Double.BYTES)
                .asDoubleBuffer()
                .get(values, filledBytes / Double.BYTES, count);
        filledBytes += count * Double.BYTES;
        takeBytes(stream, Math.min(stream.remaining(), missingBytes()));
    }

    Result result() {
        return Result.of(values, filledBytes);
    }

    private int missingBytes() {
        return blockEnd - filledBytes;
    }

    private void takeBytes(ByteReader stream, int count) {
        for (int i = 0; i < count; i++) {
            cutBits = cutBits >>> Byte.SIZE | (long) stream.u8() << (Long.SIZE - Byte.SIZE);
            if (++filledBytes % Double.BYTES == 0) {
                values[filledBytes / Double.BYTES - 1] = Double.longBitsToDouble(cutBits);
            }
        }
    }
}
