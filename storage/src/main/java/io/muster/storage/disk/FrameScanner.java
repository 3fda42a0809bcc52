package io.muster.storage.disk;

import static io.muster.protocol.LittleEndian.getInt;
import static io.muster.protocol.LittleEndian.getLong;
import static io.muster.storage.disk.Framing.HEADER_BYTES;
import static io.muster.storage.disk.Framing.PREAMBLE_BYTES;
import static io.muster.storage.disk.Framing.PREAMBLE_CHECKSUM_AT;

import io.muster.protocol.ByteReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads a file's frames in order, up to the first that is not whole. One with a sector that cannot be read is not. */
public final class FrameScanner {
    private static final int READ_BYTES = 256 << 10;
    private static final int SECTOR_BYTES = 512;
    private static final int PAGE_BYTES = 4096;

    private final Disk.Handle file;
    private final long fileBytes;
    private final ByteReader payload = new ByteReader(new byte[0]);
    private final NavigableSet<Long> unreadablePages = new TreeSet<>();
    private byte[] window = new byte[0];
    private long windowStart;
    private int windowBytes;
    private long salt;
    private int version;
    private long position = PREAMBLE_BYTES;

    private FrameScanner(Disk.Handle file) throws IOException {
        this.file = file;
        this.fileBytes = file.size();
    }

    /** Null if the preamble is damaged. Throws if the file is in a newer format. */
    public static @Nullable FrameScanner open(Disk.Handle file, String name) throws IOException {
        var reader = new FrameScanner(file);
        return reader.readPreamble(name) ? reader : null;
    }

    private boolean readPreamble(String name) throws IOException {
        if (fetch(0, PREAMBLE_BYTES) < 0
                || getInt(window, 0) != Framing.MAGIC
                || getInt(window, PREAMBLE_CHECKSUM_AT) != Framing.checksum(window, 0, PREAMBLE_CHECKSUM_AT)) {
            return false;
        }
        version = getInt(window, Framing.PREAMBLE_VERSION_AT);
        if (version < Framing.OLDEST_VERSION || version > Framing.VERSION) {
            throw new UnusableFolderException(
                    name + " is in format " + version + ", but this release of Muster reads formats up to "
                            + Framing.VERSION + ": run the newer release that wrote it");
        }
        salt = getLong(window, Framing.PREAMBLE_SALT_AT);
        return true;
    }

    public int version() {
        return version;
    }

    /** Whether its release is too early to serve beside this one, so that its folder must go on trial. */
    public boolean isOfEarlierRelease() {
        return version < Framing.UNPINNED_VERSION;
    }

    public FilePosition skipToEnd() throws IOException {
        while (next() != null) {
            // Only the end matters.
        }
        return end();
    }

    /** Where the frames read so far end. */
    public FilePosition end() {
        return new FilePosition(salt, position);
    }

    /** The next payload, valid until the next call; or null. */
    public @Nullable ByteReader next() throws IOException {
        int at = fetch(position, HEADER_BYTES);
        if (at < 0 || !hasSalt(at) || !hasHeaderChecksum(at, position)) {
            return null;
        }
        int length = getInt(window, at + Framing.LENGTH_AT);
        int checksum = getInt(window, at + Framing.PAYLOAD_CHECKSUM_AT);
        int payloadAt = fetch(position + HEADER_BYTES, length);
        if (payloadAt < 0
                || Framing.checksum(window, payloadAt, length) != checksum
                || isUnreadableBefore(position + HEADER_BYTES + length)) {
            return null;
        }
        position += HEADER_BYTES + length;
        return payload.wrap(window, payloadAt, length);
    }

    /** Whether a frame was at least begun where reading stopped. */
    public boolean stoppedAtBrokenFrame() throws IOException {
        int at = fetch(position, HEADER_BYTES);
        return at >= 0 && (hasSaltToEndOfSector(at) || hasHeaderChecksum(at, position));
    }

    /** Whether the disk has refused any of the bytes that were read from that place on. */
    public boolean stoppedAtUnreadableBytes() {
        return isUnreadableBefore(fileBytes);
    }

    private boolean isUnreadableBefore(long end) {
        Long page = unreadablePages.higher(position - PAGE_BYTES);
        return page != null && page < end;
    }

    /** The rest of it may have gone with the next sector. */
    private boolean hasSaltToEndOfSector(int at) {
        long bytes = Math.min(Long.BYTES, SECTOR_BYTES - position % SECTOR_BYTES);
        return Long.numberOfTrailingZeros(getLong(window, at) ^ salt) >= bytes * Byte.SIZE;
    }

    /** Whether another frame was begun anywhere beyond the place where reading stopped. */
    public boolean hasLaterFrame() throws IOException {
        for (long from = position + 1; from + HEADER_BYTES <= fileBytes; ) {
            int at = fetch(from, HEADER_BYTES);
            for (; at + HEADER_BYTES <= windowBytes; at++, from++) {
                if (hasSalt(at) && hasHeaderChecksum(at, from)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean hasSalt(int at) {
        return getLong(window, at) == salt;
    }

    private boolean hasHeaderChecksum(int at, long framePosition) {
        return getInt(window, at + Framing.HEADER_CHECKSUM_AT)
                == Framing.headerChecksum(window, at, salt, framePosition);
    }

    /** Brings bytes of the file into the window and returns where they are in it, or -1 if the file lacks them. */
    private int fetch(long from, int count) throws IOException {
        if (count < 0 || count > fileBytes - from) {
            return -1;
        }
        long windowEnd = windowStart + windowBytes;
        if (from >= windowStart && from + count <= windowEnd) {
            return (int) (from - windowStart);
        }
        int kept = from >= windowStart && from < windowEnd ? (int) (windowEnd - from) : 0;
        int wanted = (int) Math.min(fileBytes - from, Math.max(count, READ_BYTES));
        byte[] target = wanted > window.length ? new byte[wanted] : window;
        System.arraycopy(window, windowBytes - kept, target, 0, kept);
        try {
            file.read(from + kept, target, kept, wanted - kept);
        } catch (IOException _) {
            readByPages(from + kept, target, kept, wanted);
        }
        window = target;
        windowStart = from;
        windowBytes = wanted;
        return 0;
    }

    /** A disk reports a bad sector by refusing the read. What lies around it may be sound. */
    private void readByPages(long start, byte[] into, int offset, int end) {
        for (int at = offset, count; at < end; at += count) {
            long from = start + at - offset;
            long page = from - from % PAGE_BYTES;
            count = (int) Math.min(end - at, page + PAGE_BYTES - from);
            try {
                file.read(from, into, at, count);
            } catch (IOException _) {
                Arrays.fill(into, at, at + count, (byte) 0);
                unreadablePages.add(page);
            }
        }
    }
}
