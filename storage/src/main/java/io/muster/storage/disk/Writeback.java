package io.muster.storage.disk;

import static io.muster.storage.disk.Libc.call;
import static io.muster.storage.disk.Libc.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Starts written bytes on their way to the drive, so that it works while the next are copied, and their sync has less left
 * to do. This promises nothing, so it does nothing where it cannot, and leaves errors for the sync to report.
 */
final class Writeback implements AutoCloseable {
    private static final boolean OFFERED = Libc.has("sync_file_range");
    private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
    private static final int SYNC_FILE_RANGE_WRITE = 2;
    private static final int CLOSED = -1;

    /** The JDK does not tell its own. */
    private int descriptor = CLOSED;

    Writeback(Path file) {
        if (OFFERED) {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment path = arena.allocateFrom(file.toString());
                descriptor = (int) call(() -> (int) Calls.OPEN.invokeExact(path, READ_ONLY_CLOSE_ON_EXEC));
            }
        }
    }

    void start(long position, long length) {
        if (descriptor != CLOSED) {
            call(() -> (int) Calls.SYNC_RANGE.invokeExact(descriptor, position, length, SYNC_FILE_RANGE_WRITE));
        }
    }

    @Override
    public void close() {
        if (descriptor != CLOSED) {
            call(() -> (int) Calls.CLOSE.invokeExact(descriptor));
            descriptor = CLOSED;
        }
    }

    /** Linked on first use, which comes only on Linux. */
    private static final class Calls {
        static final MethodHandle OPEN =
                link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
        static final MethodHandle SYNC_RANGE =
                link("sync_file_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    }
}
