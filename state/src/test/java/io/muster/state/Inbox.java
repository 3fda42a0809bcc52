package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Replies;
import java.util.HashMap;
import java.util.Map;

/** Keeps answers by tag, and fails if a tag is answered twice. */
public final class Inbox implements Replies {
    /** What {@link #answer} gives for a tag that has none yet. */
    public static final Object WAITING = "(waiting)";

    public final Map<Long, byte[]> results = new HashMap<>();

    /** How many answers needed no message of their own. */
    int answeredInRanges;

    @Override
    public void send(int origin, long tag, byte[] result) {
        assertThat(results.put(tag, result)).as("an earlier answer to %d", tag).isNull();
    }

    @Override
    public void send(int origin, long tag, long value) {
        send(origin, tag, Values.result(value));
    }

    @Override
    public void send(int origin, long firstTag, int count, byte[] result) {
        answeredInRanges += count - 1;
        Replies.super.send(origin, firstTag, count, result);
    }

    @Override
    public void send(int origin, long firstTag, int count, long first, long step) {
        answeredInRanges += count - 1;
        Replies.super.send(origin, firstTag, count, first, step);
    }

    /** The value, or the status if that is not OK. */
    Object answer(long tag) {
        byte[] result = results.get(tag);
        if (result == null) {
            return WAITING;
        }
        return result[0] == 0 ? Values.read(new ByteReader(result, 1, result.length - 1)) : Status.of(result[0]);
    }
}
