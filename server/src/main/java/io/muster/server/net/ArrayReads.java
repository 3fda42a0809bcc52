package io.muster.server.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.muster.storage.disk.Libc;
import io.netty.channel.unix.Socket;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Has Linux copy a socket's bytes straight into an array. The collector waits meanwhile, so each read is short. */
final class ArrayReads {
    private static final int MOST_BYTES = 1 << 20;
    private static final int MSG_DONTWAIT = 0x40;
    private static final MethodHandle RECV = Libc.link(
            "recv",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
            Linker.Option.critical(true));

    private ArrayReads() {}

    /** Returns how many bytes came. An error, or the end of the stream, is left for an ordinary read to find. */
    static int read(Socket socket, byte[] target, int at, int wanted) {
        int most = Math.min(wanted, MOST_BYTES);
        MemorySegment room = MemorySegment.ofArray(target).asSlice(at, most);
        return (int) Math.max(
                0, Libc.call(() -> (long) RECV.invokeExact(socket.intValue(), room, (long) most, MSG_DONTWAIT)));
    }
}
