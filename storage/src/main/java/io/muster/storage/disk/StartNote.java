package io.muster.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The file behind {@link Disk#startNote}. It ends with the id of the machine's boot in which it was written. */
final class StartNote {
    /** Linux draws it anew at each boot, and containers see their host's. */
    static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    private static final int BOOT_ID_BYTES = 36;

    private StartNote() {}

    static ByteBuffer open(Path file, Path bootId) {
        ByteBuffer whole = MappedFile.open(file, Disk.START_NOTE_BYTES + BOOT_ID_BYTES);
        byte[] boot = read(bootId);
        if (!whole.slice(Disk.START_NOTE_BYTES, BOOT_ID_BYTES).equals(ByteBuffer.wrap(boot))) {
            whole.put(0, new byte[Disk.START_NOTE_BYTES]).put(Disk.START_NOTE_BYTES, boot);
        }
        return whole.slice(0, Disk.START_NOTE_BYTES);
    }

    /** Where there is none, all boots pass for one. */
    private static byte[] read(Path bootId) {
        try {
            return Arrays.copyOf(Files.readAllBytes(bootId), BOOT_ID_BYTES);
        } catch (IOException _) {
            return new byte[BOOT_ID_BYTES];
        }
    }
}
