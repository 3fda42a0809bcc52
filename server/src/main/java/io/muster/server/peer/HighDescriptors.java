package io.muster.server.peer;

import static io.muster.storage.disk.Libc.call;
import static io.muster.storage.disk.Libc.link;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.epoll.EpollSocketChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Lets peers learn of this process's death before its clients do. Linux closes a dead process's sockets from the highest
 * descriptor down, 2,000 in 40 ms, and links are older than clients. So a link gets a second descriptor, far above theirs.
 * It does nothing where the limit on open files is lower than that.
 */
final class HighDescriptors {
    private static final int LOWEST = 16_000;
    private static final int F_DUPFD_CLOEXEC = 1030;
    private static final int STANDARD_ERROR = 2;
    private static final MethodHandle FCNTL = link(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private HighDescriptors() {}

    /** The first one is slow, since the kernel must enlarge the process's table. */
    static void prepare() {
        close(duplicate(STANDARD_ERROR));
    }

    /** On the channel's thread. */
    static void giveOneTo(EpollSocketChannel socket) {
        if (socket.isOpen()) {
            int high = duplicate(socket.fd().intValue());
            socket.closeFuture().addListener(_ -> close(high));
        }
    }

    private static int duplicate(int descriptor) {
        return (int) call(() -> (int) FCNTL.invokeExact(descriptor, F_DUPFD_CLOEXEC, LOWEST));
    }

    private static void close(int descriptor) {
        if (descriptor >= 0) {
            call(() -> (int) CLOSE.invokeExact(descriptor));
        }
    }
}
