package io.muster.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The blocks behind {@link Disk#holdRoom}. Their file has no name, so no copy of the folder has it, and it ends with the process. */
final class HeldRoom implements AutoCloseable {
    private final Path scratch;
    private @Nullable NativeFile file;
    private boolean isUnsupported;
    private long bytes;

    HeldRoom(Path scratch) {
        this.scratch = scratch;
    }

    synchronized long resize(long wanted) throws IOException {
        if (file == null && wanted > 0 && !isUnsupported) {
            file = NativeFile.openDirect(Files.write(scratch, new byte[0]));
            isUnsupported = file == null;
            Files.delete(scratch);
        }
        if (file == null || wanted == bytes) {
            return bytes;
        }
        if (wanted > bytes && file.allocate(bytes, wanted - bytes)) {
            bytes = wanted;
        } else {
            bytes = Math.min(bytes, wanted);
            file.truncate(bytes); // An allocation that failed may have taken some blocks too.
        }
        return bytes;
    }

    @Override
    public synchronized void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
