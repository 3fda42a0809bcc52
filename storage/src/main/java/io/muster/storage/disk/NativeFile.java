package io.muster.storage.disk;

import static io.muster.storage.disk.Libc.call;
import static io.muster.storage.disk.Libc.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A file that is open for direct reads and writes on Linux, which the JDK offers only outside its supported API. */
final class NativeFile {
    /** O_DIRECT differs by processor. */
    private static final int DIRECT = Map.of("Linux amd64", 0x4000, "Linux aarch64", 0x10000)
            .getOrDefault(System.getProperty("os.name") + " " + System.getProperty("os.arch"), 0);

    private static final int READ_WRITE_CLOSE_ON_EXEC = 0x80002;
    private static final int INTERRUPTED = 4;
    private static final int INVALID = 22;
    private static final int NO_SPACE = 28;
    private static final int OVER_QUOTA = 122;
    private static final int SET_FLAGS = 4;

    private final int descriptor;
    private boolean isDirect = true;

    private NativeFile(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Null if the system, or the file's own, has no direct writes. */
    static @Nullable NativeFile openDirect(Path file) {
        if (DIRECT == 0) {
            return null;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment path = arena.allocateFrom(file.toString());
            int descriptor = (int) call(() -> (int) Calls.OPEN.invokeExact(path, READ_WRITE_CLOSE_ON_EXEC | DIRECT));
            return descriptor < 0 ? null : new NativeFile(descriptor);
        }
    }

    int read(ByteBuffer into, long position) throws IOException {
        return transfer(false, into, position);
    }

    void write(ByteBuffer bytes, long position) throws IOException {
        for (long at = position; bytes.hasRemaining(); ) {
            at += transfer(true, bytes, at);
        }
    }

    /** Takes blocks without writing them. Returns false if there are too few, or the file system cannot. */
    boolean allocate(long position, long length) {
        return call(() -> (int) Calls.ALLOCATE.invokeExact(descriptor, 0, position, length)) == 0;
    }

    void truncate(long length) throws IOException {
        if (call(() -> (int) Calls.TRUNCATE.invokeExact(descriptor, length)) != 0) {
            throw new IOException("cannot shorten a file");
        }
    }

    /** In the process's language, where the system can be asked. */
    static List<String> wordsForNoRoom() {
        return DIRECT == 0 ? List.of("No space left on device") : List.of(describe(NO_SPACE), describe(OVER_QUOTA));
    }

    void close() {
        call(() -> (int) Calls.CLOSE.invokeExact(descriptor));
    }

    private int transfer(boolean writes, ByteBuffer buffer, long position) throws IOException {
        MemorySegment bytes = MemorySegment.ofBuffer(buffer);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
            while (true) {
                int count = (int) call(() -> (long) (writes ? Calls.WRITE : Calls.READ)
                        .invokeExact(errno, descriptor, bytes, bytes.byteSize(), position));
                if (count >= 0) {
                    buffer.position(buffer.position() + count);
                    return count;
                } else if (errno.get(JAVA_INT, 0) == INVALID && isDirect) {
                    // The file system wants another alignment, and has moved no byte. So this file goes through the
                    // cache.
                    isDirect = false;
                    call(() -> (int) Calls.CONTROL.invokeExact(descriptor, SET_FLAGS, 0));
                } else if (errno.get(JAVA_INT, 0) != INTERRUPTED) {
                    throw new IOException(describe(errno.get(JAVA_INT, 0)));
                }
            }
        }
    }

    @SuppressWarnings("restricted")
    private static String describe(int errno) {
        return MemorySegment.ofAddress(call(() -> (long) Calls.DESCRIBE.invokeExact(errno)))
                .reinterpret(Integer.MAX_VALUE)
                .getString(0);
    }

    /** Linked on first use, which comes only on Linux. */
    private static final class Calls {
        static final FunctionDescriptor TRANSFER =
                FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);
        static final MethodHandle OPEN =
                link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
        static final MethodHandle READ = link("pread", TRANSFER, Linker.Option.captureCallState("errno"));
        static final MethodHandle WRITE = link("pwrite", TRANSFER, Linker.Option.captureCallState("errno"));
        static final MethodHandle CONTROL = link(
                "fcntl",
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                Linker.Option.firstVariadicArg(2));
        static final MethodHandle ALLOCATE =
                link("fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
        static final MethodHandle TRUNCATE = link("ftruncate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG));
        static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        static final MethodHandle DESCRIBE = link("strerror", FunctionDescriptor.of(JAVA_LONG, JAVA_INT));
    }
}
