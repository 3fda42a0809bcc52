package io.muster.server.net;

import static io.muster.storage.disk.Libc.call;
import static io.muster.storage.disk.Libc.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.muster.protocol.ByteReader;
import io.muster.storage.disk.Libc;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Bytes in Linux's own memory, which sockets take without a copy. They are never changed, and a socket keeps those that it has
 * taken after the file is closed.
 */
final class KernelFile {
    private static final int MFD_CLOEXEC = 1;
    private static final int MSG_NOSIGNAL = 0x4000;
    private static final int MSG_MORE = 0x8000;
    private static final MemorySegment NAME = Arena.global().allocateFrom("muster-result");

    private static final @Nullable MethodHandle CREATE =
            Libc.has("memfd_create") ? link("memfd_create", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT)) : null;
    private static final MethodHandle SEND =
            link("send", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle SENDFILE =
            link("sendfile", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, ADDRESS, JAVA_LONG));

    private final FileDescriptor file;
    private final int length;
    private final MemorySegment scratch;

    private KernelFile(FileDescriptor file, int length, MemorySegment scratch) {
        this.file = file;
        this.length = length;
        this.scratch = scratch;
    }

    /** Null if the system will not make one. The direct buffer is written over now, and at each sending. */
    static @Nullable KernelFile of(ByteReader bytes, ByteBuffer scratch) {
        MethodHandle create = CREATE;
        int descriptor = create == null ? -1 : (int) call(() -> (int) create.invokeExact(NAME, MFD_CLOEXEC));
        if (descriptor < 0) {
            return null;
        }
        KernelFile made =
                new KernelFile(new FileDescriptor(descriptor), bytes.remaining(), MemorySegment.ofBuffer(scratch));
        try {
            for (int written = 0; written < made.length; ) {
                int count = Math.min(made.length - written, scratch.capacity());
                written += made.file.write(scratch.put(0, bytes.array(), bytes.position() + written, count), 0, count);
            }
            return made;
        } catch (IOException _) {
            made.close();
            return null;
        }
    }

    /** Returns how much the socket took of the head and then the file. An error is left for the next write to find. */
    int sendTo(Socket socket, byte[] head, int headLength) {
        MemorySegment.copy(MemorySegment.ofArray(head), 0, scratch, 0, headLength);
        long ofHead = call(
                () -> (long) SEND.invokeExact(socket.intValue(), scratch, (long) headLength, MSG_MORE | MSG_NOSIGNAL));
        if (ofHead < headLength) {
            return (int) Math.max(0, ofHead);
        }
        scratch.set(JAVA_LONG, 0, 0); // Where in the file to start.
        long ofFile =
                call(() -> (long) SENDFILE.invokeExact(socket.intValue(), file.intValue(), scratch, (long) length));
        return headLength + (int) Math.max(0, ofFile);
    }

    void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
