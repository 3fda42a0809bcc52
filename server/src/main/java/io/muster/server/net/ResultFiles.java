package io.muster.server.net;

import io.muster.protocol.ByteReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Notices that one thread keeps sending the same long result, as after a barrier, and puts that in a {@link KernelFile}. */
final class ResultFiles {
    /** No budget counts these arrays or their files, so they are few and short-lived. */
    private static final int MOST_ARRAY_BYTES = 5 << 20;

    private static final long KEPT_MILLIS = 500;

    /** Making a file costs about as much as so many copies. */
    private static final int SENT_WITHOUT_FILE = 8;

    private final EventThread thread;
    private @Nullable ByteReader latest;
    private int timesSent;
    private @Nullable ByteReader inFile;
    private @Nullable KernelFile file;

    ResultFiles(EventThread thread) {
        this.thread = thread;
    }

    /** Results are told apart by their places in their arrays, which must never change. */
    @Nullable
    KernelFile fileOf(ByteReader result, ByteBuffer scratch) {
        if (isSame(result, inFile)) {
            return file;
        } else if (!result.hasMore() || result.array().length > MOST_ARRAY_BYTES) {
            return null;
        }

        if (latest == null) {
            thread.after(KEPT_MILLIS, this::forget);
        }
        timesSent = isSame(result, latest) ? timesSent + 1 : 1;
        latest = result;
        if (timesSent <= SENT_WITHOUT_FILE) {
            return null;
        }
        closeFile();
        inFile = result;
        file = KernelFile.of(result, scratch);
        return file;
    }

    private void forget() {
        closeFile();
        latest = null;
    }

    private void closeFile() {
        if (file != null) {
            file.close();
        }
        file = null;
        inFile = null;
    }

    private static boolean isSame(ByteReader result, @Nullable ByteReader other) {
        return other != null
                && other.array() == result.array()
                && other.position() == result.position()
                && other.remaining() == result.remaining();
    }
}
