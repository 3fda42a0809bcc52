package io.muster.client.engine.calls;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CrcPair;
import io.muster.protocol.Elements;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Part of an operation's bytes: the client's own, or an array that the caller has lent, which is encoded each time it
 * is sent. A loan notes a checksum of each block when the call is made, and gives out no block that differs. So every
 * copy of a call holds what the caller passed, or is not sent. Thread-safe.
 */
final class Piece {
    /** Stays in the fastest cache from its encoding to its copying. */
    private static final int BLOCK_BYTES = 16 << 10;

    private static final ThreadLocal<ByteWriter> BLOCK = ThreadLocal.withInitial(() -> new ByteWriter(BLOCK_BYTES));

    final int length;
    private Elements elements;

    /** Null if the bytes are the client's own. */
    private long @Nullable [] checksums;

    private boolean changed;

    private Piece(Elements elements) {
        this.elements = elements;
        length = Math.toIntExact(elements.bytes());
    }

    static Piece owning(Elements bytes) {
        return new Piece(bytes);
    }

    static Piece copying(Elements elements) {
        ByteWriter copy = new ByteWriter(Math.toIntExact(elements.bytes()));
        elements.writeTo(copy);
        return new Piece(Elements.of(copy.array()));
    }

    static Piece borrowing(Elements elements) {
        Piece piece = new Piece(elements);
        long[] checksums = new long[(piece.length + BLOCK_BYTES - 1) / BLOCK_BYTES];
        for (int block = 0; block < checksums.length; block++) {
            checksums[block] = CrcPair.of(piece.encode(block));
        }
        piece.checksums = checksums;
        return piece;
    }

    /** Whether it has been found to differ from what was lent. */
    synchronized boolean isChanged() {
        return changed;
    }

    /** Copies as much as fits, from that byte on. */
    synchronized void copyTo(ByteBuffer target, int from) {
        long[] expected = checksums;
        if (expected == null) {
            target.put(
                    (byte[]) elements.array(), elements.offset() + from, Math.min(length - from, target.remaining()));
            return;
        }
        for (int at = from; at < length && target.hasRemaining(); ) {
            int block = at / BLOCK_BYTES;
            int blockBytes = Math.min(BLOCK_BYTES, length - block * BLOCK_BYTES);
            int count = Math.min(blockBytes - at % BLOCK_BYTES, target.remaining());
            ByteBuffer room = target.slice(target.position(), count);
            boolean isInPlace = count == blockBytes && elements.tryFill(room, at / elements.width());
            ByteBuffer encoded = isInPlace ? room : encode(block);
            changed |= CrcPair.of(encoded) != expected[block];
            if (changed) {
                throw new LentArrayChangedException();
            }
            if (!isInPlace) {
                room.put(0, encoded, at % BLOCK_BYTES, count);
            }
            target.position(target.position() + count);
            at += count;
        }
    }

    /** Ends the loan by taking a copy, unless it is too late for that. */
    synchronized void giveBack() {
        if (checksums == null || changed) {
            return;
        }
        try {
            ByteBuffer copy = ByteBuffer.allocate(length);
            copyTo(copy, 0);
            elements = Elements.of(copy.array());
            checksums = null;
        } catch (LentArrayChangedException noted) {
            // What has been sent so far was right, so this matters only if it must be sent again.
        }
    }

    private ByteBuffer encode(int block) {
        int perBlock = BLOCK_BYTES / elements.width();
        int first = block * perBlock;
        ByteWriter out = BLOCK.get();
        out.truncate(0);
        elements.writeTo(out, first, Math.min(perBlock, elements.count() - first));
        return ByteBuffer.wrap(out.array(), 0, out.size());
    }
}
