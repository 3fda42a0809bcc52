package io.muster.storage.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's bytes twice over: as the page cache shows them, and as a power loss would leave them. */
final class MemoryFile {
    private record Range(int from, int to) {}

    final long createdAt;
    long unreadableAt = -1;

    private final List<Range> unsynced = new ArrayList<>();
    private byte[] cached;
    private byte[] durable;
    private int size;
    private int durableSize;

    MemoryFile(byte[] contents, long createdAt) {
        this.createdAt = createdAt;
        cached = contents.clone();
        durable = contents.clone();
        size = contents.length;
        durableSize = size;
    }

    int size() {
        return size;
    }

    byte[] contents() {
        return Arrays.copyOf(cached, size);
    }

    void read(int position, byte[] into, int offset, int length) {
        System.arraycopy(cached, position, into, offset, length);
    }

    void write(int position, byte[] bytes, int length) {
        size = Math.max(size, position + length);
        if (size > cached.length) {
            cached = Arrays.copyOf(cached, size + size / 2);
            durable = Arrays.copyOf(durable, cached.length);
        }
        System.arraycopy(bytes, 0, cached, position, length);
        unsynced.add(new Range(position, position + length));
    }

    void sync() {
        unsynced.forEach(range -> persist(range.from, range.to));
        unsynced.clear();
    }

    /** As Linux may after a failed sync: the pages still read back, but no later sync writes them. */
    void forgetUnsynced() {
        unsynced.clear();
    }

    /** Cuts each unsynced write into pieces, and keeps any of them. */
    void losePower(RandomGenerator random) {
        for (Range range : unsynced) {
            int longestPiece = Math.max(1, (range.to - range.from) >> random.nextInt(4));
            int keptQuarters = random.nextInt(5);
            for (int from = range.from; from < range.to; ) {
                int to = Math.min(range.to, from + 1 + random.nextInt(longestPiece));
                if (random.nextInt(4) < keptQuarters) {
                    persist(from, to);
                }
                from = to;
            }
        }
        unsynced.clear();
        size = random.nextBoolean() ? durableSize : size;
        durableSize = size;
        cached = durable.clone();
    }

    void flipBit(long bit) {
        int at = (int) (bit / Byte.SIZE);
        byte mask = (byte) (1 << (bit % Byte.SIZE));
        cached[at] ^= mask;
        durable[at] ^= mask;
    }

    private void persist(int from, int to) {
        System.arraycopy(cached, from, durable, from, to - from);
        durableSize = Math.max(durableSize, to);
    }
}
