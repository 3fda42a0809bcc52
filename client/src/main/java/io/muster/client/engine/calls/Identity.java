package io.muster.client.engine.calls;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Who the cluster is told is calling, and so under what a call's result is recorded. */
public sealed interface Identity {
    /** Writes the header of the body's operation with this index. */
    void write(ByteWriter out, int flags, long namespace, long limitMillis, CallBody body, int index);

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
        public void write(ByteWriter out, int flags, long namespace, long limitMillis, CallBody body, int index) {
            CallHeader.unrecorded(out, flags | (this == LOGGED ? CallHeader.LOGGED : 0), namespace);
        }
    }

    /** A number under the id of the connection on which the call is first sent. */
    final class Generated extends LinkedItems.Item<Generated> implements Identity {
        public @Nullable GeneratedId id;

        public long sequence;
        private long stamp;
        private int nonce;
        private boolean wasRenumbered;

        /** A stamp may change only while no copy can have got through, or a forgotten call could run again. */
        public boolean needsStamp(boolean isRetry) {
            return !isRetry || stamp == CallHeader.NO_TIME;
        }

        public void stamp(GeneratedId current, long clusterTime, Environment environment) {
            if (id == null) {
                id = current;
                sequence = current.take(this);
                nonce = environment.nonce();
            }
            stamp = clusterTime;
        }

        /** The client will not ask for this number's result again. */
        void release() {
            if (id != null) {
                id.unlink(this);
            }
        }

        /** Gives up a released number, which a clone of this process has used. False if it has done so before. */
        boolean renumber() {
            if (wasRenumbered) {
                return false;
            }
            id = null;
            wasRenumbered = true;
            return true;
        }

        @Override
        public void write(ByteWriter out, int flags, long namespace, long limitMillis, CallBody body, int index) {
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

    sealed interface Named extends Identity {
        byte[] client();

        @Override
        default int nameBytes() {
            return client().length;
        }
    }

    /** A named client's calls, numbered from {@code first} on. Each that can be the first to run has the context. */
    record Numbered(byte[] client, long first, long floor, long turn, long context) implements Named {
        @Override
        public void write(ByteWriter out, int flags, long namespace, long limitMillis, CallBody body, int index) {
            long own = context != 0 && body.isInFirstStage(index) ? context : 0;
            var number = new CallNumber(first + index, floor, turn, body.isBesideNext(index), own);
            CallHeader.numbered(out, flags, namespace, limitMillis, client, number);
        }
    }

    record Keyed(byte[] client, byte[] step) implements Named {
        @Override
        public void write(ByteWriter out, int flags, long namespace, long limitMillis, CallBody body, int index) {
            CallHeader.step(out, flags, namespace, limitMillis, client, step);
        }
    }

    record Chosen(byte[] client, long number) implements Named {
        @Override
        public void write(ByteWriter out, int flags, long namespace, long limitMillis, CallBody body, int index) {
            CallHeader.named(out, flags, namespace, limitMillis, client, number, 0);
        }
    }
}
