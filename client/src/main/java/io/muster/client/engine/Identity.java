package io.muster.client.engine;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Who the cluster is told is calling, and so under what a call's result is recorded. */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
sealed interface Identity {
    /** Writes the header of the payload's operation with this index. */
    void write(ByteWriter out, int flags, long namespace, long limitMillis, Payload payload, int index);

    /** How long the client's name is, or 0 if it gives none. */
    default int nameBytes() {
        return 0;
    }

    /** No record is kept. */
    enum Unrecorded implements Identity {
        READ,
        /** For a call that may run twice. */
        LOGGED;

        @Override
        public void write(ByteWriter out, int flags, long namespace, long limitMillis, Payload payload, int index) {
            CallHeader.unrecorded(out, flags | (this == LOGGED ? CallHeader.LOGGED : 0), namespace);
        }
    }

    /** A number under the id of the connection on which the call is first sent. */
    final class Generated implements Identity {
        @Nullable
        GeneratedId id;

        long sequence;
        long stamp;
        private int nonce;

        void takeNumber(GeneratedId current, int drawnNonce) {
            id = current;
            sequence = current.take();
            nonce = drawnNonce;
        }

        @Override
        public void write(ByteWriter out, int flags, long namespace, long limitMillis, Payload payload, int index) {
            GeneratedId own = Objects.requireNonNull(id);
            CallHeader.generated(
                    out,
                    flags | CallHeader.NONCE,
                    namespace,
                    limitMillis,
                    own.high,
                    own.low,
                    sequence,
                    own.floor(),
                    stamp);
            out.i32(nonce);
        }
    }

    /** A named client's calls, numbered from {@code first} on. Each that can be the first to run has the context. */
    record Numbered(byte[] client, long first, long floor, long turn, long context) implements Identity {
        @Override
        public void write(ByteWriter out, int flags, long namespace, long limitMillis, Payload payload, int index) {
            long own = context != 0 && payload.isInFirstStage(index) ? context : 0;
            var number = new CallNumber(first + index, floor, turn, payload.isBesideNext(index), own);
            CallHeader.numbered(out, flags, namespace, limitMillis, client, number);
        }

        @Override
        public int nameBytes() {
            return client.length;
        }
    }

    record Keyed(byte[] client, byte[] step) implements Identity {
        @Override
        public void write(ByteWriter out, int flags, long namespace, long limitMillis, Payload payload, int index) {
            CallHeader.step(out, flags, namespace, limitMillis, client, step);
        }

        @Override
        public int nameBytes() {
            return client.length;
        }
    }

    record Chosen(byte[] client, long number) implements Identity {
        @Override
        public void write(ByteWriter out, int flags, long namespace, long limitMillis, Payload payload, int index) {
            CallHeader.named(out, flags, namespace, limitMillis, client, number, 0);
        }

        @Override
        public int nameBytes() {
            return client.length;
        }
    }
}
