package io.muster.storage.disk;

import io.muster.protocol.LittleEndian;
import io.muster.protocol.Versions;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * The layout of every file: a preamble, then frames. A frame is bound to its offset and to the file's random salt, so
 * neither what a recycled file held before nor bytes inside an entry can pass for one.
 */
public final class Framing {
    static final int MAGIC = 0x5254534d; // "MSTR"

    /** Every version has the same frames. A segment's version keeps earlier releases from replaying entries that they would misread. */
    public static final int VERSION = Versions.CURRENT;

    /** A folder of this version or later is opened in place. Segments have it until they are raised, and other files for good. */
    public static final int UNPINNED_VERSION = Versions.VERSION_6;

    static final int OLDEST_VERSION = 1;

    /** Magic, version, salt, checksum. The same in every version, so that a newer file is told from a damaged one. */
    static final int PREAMBLE_BYTES = 20;

    static final int PREAMBLE_VERSION_AT = 4;
    static final int PREAMBLE_SALT_AT = 8;
    static final int PREAMBLE_CHECKSUM_AT = 16;

    /** Salt, the payload's length and checksum, and the header's own checksum. */
    static final int HEADER_BYTES = 20;

    static final int LENGTH_AT = 8;
    static final int PAYLOAD_CHECKSUM_AT = 12;
    static final int HEADER_CHECKSUM_AT = 16;

    private Framing() {}

    public static long randomNonZero(RandomGenerator random) {
        return random.nextLong(1, Long.MAX_VALUE);
    }

    public static int checksum(byte[] bytes, int offset, int length) {
        var crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    /** The checksum that the header at {@code at} should have, as a frame at {@code position} in its file. */
    static int headerChecksum(byte[] bytes, int at, long salt, long position) {
        var covered = new byte[3 * Long.BYTES];
        LittleEndian.putLong(covered, 0, salt);
        LittleEndian.putLong(covered, Long.BYTES, position);
        System.arraycopy(bytes, at + LENGTH_AT, covered, 2 * Long.BYTES, HEADER_CHECKSUM_AT - LENGTH_AT);
        return checksum(covered, 0, covered.length);
    }
}
