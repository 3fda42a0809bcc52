package io.muster.types;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Messages between a {@link CodeProcess} and its {@link CodeRunner}. Each request has one reply. */
final class Pipe {
    /** Request: varint id, blob jar. The reply is a value: the jar's methods, or text that says why it is refused. */
    static final int LOAD = 0;

    /**
     * Request: varint id, the cluster's version, text type, blob state, text method, and then the arguments. The reply says whether the jar is
     * loaded, and if so whether the run is repeatable, and has the result and the new state, each if there is one.
     */
    static final int RUN = 1;

    /** As {@link #LOAD}, but the reply has each type's fields. */
    static final int FIELDS = 2;

    /** The first request, whose reply shows that the process works. It has the latest version of its release. */
    static final int GREET = 3;

    /** As {@link #LOAD}, but the reply says why any of its types cannot be called. */
    static final int FLAWS = 4;

    private static final int MAX_MESSAGE_BYTES = 32 << 20;

    /** Waking a process costs several times what a small call does, so the next message is awaited actively at first. */
    private static final long POLL_NANOS = Runtime.getRuntime().availableProcessors() > 2 ? 50_000 : 0;

    private final DataInputStream in;
    private final DataOutputStream out;

    Pipe(InputStream in, OutputStream out) {
        this.in = new DataInputStream(new BufferedInputStream(in));
        this.out = new DataOutputStream(new BufferedOutputStream(out));
    }

    void send(ByteWriter message) throws IOException {
        out.writeInt(message.size());
        out.write(message.array(), 0, message.size());
        out.flush();
    }

    ByteReader receive() throws IOException {
        for (long start = System.nanoTime(); System.nanoTime() - start < POLL_NANOS && in.available() == 0; ) {
            Thread.onSpinWait();
        }
        int length = in.readInt();
        if (length < 0 || length > MAX_MESSAGE_BYTES) {
            throw new IOException("a message claims " + length + " bytes");
        }
        byte[] message = new byte[length];
        in.readFully(message);
        return new ByteReader(message);
    }
}
