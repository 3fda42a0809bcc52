package io.muster.state.compat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Replies;

/**
 * Sends the recorded result of a call on a semaphore's lease as {@link Status#CONFIRM}. The record says what an earlier
 * run held, and the permits may have passed on since, so the client must ask the semaphore before it believes that.
 */
record LeaseReplay(Replies replies, boolean renewal) implements Replies {
    private static final byte[] SEMAPHORE = "semaphore".getBytes(UTF_8);

    static boolean concerns(CallView call) {
        return (call.kind() == CallHeader.POSITIONAL || call.kind() == CallHeader.STEP)
                && call.type().is(SEMAPHORE);
    }

    /** Where the recorded result of this call should go. */
    static Replies of(CallView call, Replies replies) {
        if (!concerns(call)) {
            return replies;
        }
        return switch (call.method().toString()) {
            case "acquire", "release" -> new LeaseReplay(replies, false);
            case "renew" -> new LeaseReplay(replies, true);
            default -> replies;
        };
    }

    @Override
    public void send(int origin, long tag, byte[] result) {
        Object value =
                Status.of(result[0]) == Status.OK ? Values.read(new ByteReader(result, 1, result.length - 1)) : null;
        boolean holdsNothing = value == null || (renewal && value.equals(false));
        replies.send(origin, tag, holdsNothing ? result : Status.CONFIRM.result(String.valueOf(value)));
    }

    @Override
    public void send(int origin, long tag, long value) {
        replies.send(origin, tag, Status.CONFIRM.result(Long.toString(value)));
    }
}
