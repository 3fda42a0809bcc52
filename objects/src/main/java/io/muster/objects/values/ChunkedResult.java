package io.muster.objects.values;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import java.lang.ref.WeakReference;
import java.util.Arrays;

/** A large result, kept in small arrays because the collector may give a large one twice its size. It never changes. */
public final class ChunkedResult {
    public static final int CHUNK_BYTES = 32 << 10;

    /** Begins the first piece of a saved one, where a value would have its tag. */
    public static final int TAG = 0x7E;

    /** A longer one is saved in pieces, so that writing it holds up no call. */
    public static final int LONGEST_SAVED_WHOLE = 1 << 20;

    private static final int CHUNKS_PER_PIECE = 8;

    private final byte[][] chunks;
    private final int length;

    /** Weak, so that it takes no room from the state: whoever keeps the whole result counts it. */
    private WeakReference<byte[]> whole;

    public ChunkedResult(byte[] result) {
        length = result.length;
        chunks = new byte[(length + CHUNK_BYTES - 1) / CHUNK_BYTES][];
        Arrays.setAll(
                chunks, i -> Arrays.copyOfRange(result, i * CHUNK_BYTES, Math.min(length, (i + 1) * CHUNK_BYTES)));
        whole = new WeakReference<>(result);
    }

    private ChunkedResult(byte[][] chunks, int length) {
        this.chunks = chunks;
        this.length = length;
        whole = new WeakReference<>(null);
    }

    /** Reads a piece that is all of the reader's bytes. Chunks that it lacks are zeros until their pieces are read. */
    public static ChunkedResult readFirstPiece(ByteReader in) {
        in.skip(1);
        int length = in.upTo(Limits.MAX_PAYLOAD_BYTES);
        byte[][] chunks = new byte[(length + CHUNK_BYTES - 1) / CHUNK_BYTES][];
        byte[] zeros = new byte[CHUNK_BYTES];
        Arrays.setAll(chunks, i -> i < length / CHUNK_BYTES ? zeros : new byte[length % CHUNK_BYTES]);
        return new ChunkedResult(chunks, length).withPiece(in);
    }

    /** Whether the reader's bytes have the form of one of its later pieces. The reader does not move. */
    public boolean takes(ByteReader piece) {
        ByteReader in = piece.duplicate();
        int first = in.natural();
        return pieces() > 1
                && first % CHUNKS_PER_PIECE == 0
                && in.remaining() == Math.min(CHUNKS_PER_PIECE * CHUNK_BYTES, length - (long) first * CHUNK_BYTES);
    }

    public ChunkedResult withPiece(ByteReader in) {
        byte[][] filled = chunks.clone();
        for (int index = in.natural(); in.hasMore() && index < filled.length; index++) {
            filled[index] = in.raw(filled[index].length);
        }
        return new ChunkedResult(filled, length);
    }

    /** Moves from the start of a first piece to the tag of the value in it. */
    public static void skipToValue(ByteReader firstPiece) {
        firstPiece.skip(1);
        firstPiece.varint(); // The length.
        firstPiece.varint(); // The first chunk.
        firstPiece.skip(1); // The result's status.
    }

    /** Returns the chunk that the next piece starts with, or 0 after the last piece. */
    public int writePiece(ByteWriter out, int first) {
        beginPiece(out, first, length);
        int end = Math.min(chunks.length, first + CHUNKS_PER_PIECE);
        Arrays.stream(chunks, first, end).forEach(out::raw);
        return end % chunks.length;
    }

    /** The same for a result that is held whole. */
    public static int writePiece(byte[] result, ByteWriter out, int first) {
        int from = first * CHUNK_BYTES;
        int to = Math.min(result.length, from + CHUNKS_PER_PIECE * CHUNK_BYTES);
        beginPiece(out, first, result.length).raw(result, from, to - from);
        return to == result.length ? 0 : first + CHUNKS_PER_PIECE;
    }

    private static ByteWriter beginPiece(ByteWriter out, int first, int length) {
        return (first == 0 ? out.u8(TAG).varint(length) : out).varint(first);
    }

    public int pieces() {
        return length <= LONGEST_SAVED_WHOLE ? 1 : (chunks.length + CHUNKS_PER_PIECE - 1) / CHUNKS_PER_PIECE;
    }

    public void writeNumberedPiece(ByteWriter out, int number) {
        writePiece(out, number * CHUNKS_PER_PIECE);
    }

    public int length() {
        return length;
    }

    /** The same array for all who read it, as long as any of them keeps it. */
    public byte[] whole() {
        byte[] result = whole.get();
        if (result == null) {
            ByteWriter out = new ByteWriter(length);
            Arrays.stream(chunks).forEach(out::raw);
            result = out.array();
            whole = new WeakReference<>(result);
        }
        return result;
    }

    /** Reads the start of the value. */
    public ByteReader head() {
        return CommonResults.valueOf(chunks[0]);
    }

    public void copyValue(ByteWriter out) {
        int at = out.reserve(length - 1);
        System.arraycopy(chunks[0], 1, out.array(), at, chunks[0].length - 1);
        for (int i = 1; i < chunks.length; i++) {
            System.arraycopy(chunks[i], 0, out.array(), at + i * CHUNK_BYTES - 1, chunks[i].length);
        }
    }

    public long heapBytes() {
        return 96 + 24L * chunks.length + length;
    }
}
