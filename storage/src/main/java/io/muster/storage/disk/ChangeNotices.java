package io.muster.storage.disk;

import static io.muster.storage.disk.Libc.call;
import static io.muster.storage.disk.Libc.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Tells with one system call whether any of a set of files may have changed, through Linux's inotify. The JDK's {@code
 * WatchService} would not do: it watches whole folders, so every write to the log would wake its thread, and it reports a
 * change some time after it was made. One thread at a time may use it.
 */
final class ChangeNotices implements AutoCloseable {
    static final int NO_SUBSCRIPTION = -1;

    private static final int IN_NONBLOCK = 0x800;
    private static final int IN_CLOEXEC = 0x80000;
    private static final int IN_MODIFY = 0x2;
    /** Includes the count of links, so it tells of a deletion too. */
    private static final int IN_ATTRIB = 0x4;

    private static final int IN_CLOSE_WRITE = 0x8;
    private static final int IN_MOVE_SELF = 0x800;
    private static final int EVENTS = IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE | IN_MOVE_SELF;
    /** The subscription, the kind of event, a cookie, and the length of a name, which a file's own events lack. */
    private static final int EVENT_BYTES = 16;

    private static final int BUFFER_BYTES = 256 * EVENT_BYTES;

    interface Listener {
        /** With {@link #NO_SUBSCRIPTION}, notices were lost. Unless it was {@code written}, the file may be unharmed. */
        void onNotice(int subscription, boolean written);
    }

    private final int descriptor;
    private final MemorySegment buffer = Arena.ofAuto().allocate(BUFFER_BYTES, Long.BYTES);

    private ChangeNotices(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Null on another system, or if the user has no inotify instance left. */
    static @Nullable ChangeNotices open() {
        if (!Libc.has("inotify_init1")) {
            return null;
        }
        int descriptor = (int) call(() -> (int) Calls.INIT.invokeExact(IN_NONBLOCK | IN_CLOEXEC));
        return descriptor < 0 ? null : new ChangeNotices(descriptor);
    }

    /** Returns {@link #NO_SUBSCRIPTION} if the system refuses. */
    int subscribe(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment path = arena.allocateFrom(file.toString());
            return (int) call(() -> (int) Calls.ADD_WATCH.invokeExact(descriptor, path, EVENTS));
        }
    }

    void cancel(int subscription) {
        call(() -> (int) Calls.REMOVE_WATCH.invokeExact(descriptor, subscription));
    }

    /** Hands over the notices that have come since this was last called. */
    void take(Listener listener) {
        long bytes;
        do {
            bytes = call(() -> (long) Calls.READ.invokeExact(descriptor, buffer, buffer.byteSize()));
            for (int at = 0; at < bytes; at += EVENT_BYTES) {
                int kind = buffer.get(JAVA_INT, at + Integer.BYTES);
                listener.onNotice(buffer.get(JAVA_INT, at), (kind & IN_MODIFY) != 0);
            }
        } while (bytes == BUFFER_BYTES);
    }

    @Override
    public void close() {
        call(() -> (int) Calls.CLOSE.invokeExact(descriptor));
    }

    /** Linked on first use, which comes only on Linux. */
    private static final class Calls {
        static final MethodHandle INIT = link("inotify_init1", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        static final MethodHandle ADD_WATCH =
                link("inotify_add_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
        static final MethodHandle REMOVE_WATCH =
                link("inotify_rm_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        static final MethodHandle READ = link("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
        static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    }
}
