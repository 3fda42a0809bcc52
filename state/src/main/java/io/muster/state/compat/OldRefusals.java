package io.muster.state.compat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.state.core.Replies;

/** Sends the result of a positional record of release 0.3.0 or earlier, and marks it if it is one that breaks a chain. */
record OldRefusals(Replies replies) implements Replies {
    @Override
    public void send(int origin, long tag, byte[] result) {
        boolean isMarked = Status.of(result[0]).mayBeMarkedOld();
        replies.send(
                origin,
                tag,
                isMarked ? new ByteWriter().raw(result).u8(Status.OLD_MARK).toArray() : result);
    }

    @Override
    public void send(int origin, long tag, long value) {
        replies.send(origin, tag, value);
    }
}
