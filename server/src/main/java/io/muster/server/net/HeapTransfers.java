package io.muster.server.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import io.muster.storage.disk.Libc;
import io.netty.channel.unix.Socket;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Has Linux copy bytes straight between a socket and an array. The collector waits meanwhile, so each step is short. An error, or
 * the end of the stream, is left for the socket's channel to find.
 */
public final class HeapTransfers {
    private static final int MOST_BYTES = 1 << 20;
    private static final int MSG_DONTWAIT = 0x40;
    private static final int MSG_NOSIGNAL = 0x4000;
    private static final int MSG_MORE = 0x8000;
    private static final MethodHandle RECV = link("recv");
    private static final MethodHandle SEND = link("send");

    private HeapTransfers() {}

    /** Returns how many bytes came. */
    static int read(Socket socket, byte[] target, int at, int wanted) {
        MemorySegment room = MemorySegment.ofArray(target).asSlice(at, Math.min(wanted, MOST_BYTES));
        return (int) Math.max(
                0, Libc.call(() -> (long) RECV.invokeExact(socket.intValue(), room, room.byteSize(), MSG_DONTWAIT)));
    }

    /** Returns how many bytes the socket took. It must be open, and its channel must have nothing queued. */
    public static int write(Socket socket, Payload bytes) {
        int written = 0;
        for (int i = 0; i < bytes.chunkCount(); i++) {
            for (ByteReader chunk = bytes.chunk(i); chunk.hasMore(); ) {
                int count = Math.min(chunk.remaining(), MOST_BYTES);
                MemorySegment step = MemorySegment.ofArray(chunk.array()).asSlice(chunk.skip(count), count);
                int flags = MSG_DONTWAIT | MSG_NOSIGNAL | (written + count < bytes.length() ? MSG_MORE : 0);
                long taken = Libc.call(() -> (long) SEND.invokeExact(socket.intValue(), step, step.byteSize(), flags));
                written += (int) Math.max(0, taken);
                if (taken < count) {
                    return written;
                }
            }
        }
        return written;
    }

    private static MethodHandle link(String name) {
        return Libc.link(
                name,
                FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
                Linker.Option.critical(true));
    }
}
