package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import java.util.List;

/**
 * One message of a pull.
 *
 * @param isBulk whether it takes the bulk lane, on every link of its way
 */
public record PullMessage(Verb verb, long id, boolean isBulk, Payload body) {
    /** What it says. The first two go from the asker, and the others to it. */
    public enum Verb {
        /** The body is a service's code, then the request. */
        ASK,
        /** Is the request still being served? */
        CHECK,
        ANSWER,
        /** The node does not have what was asked for. */
        DECLINED,
        SERVING,
        /** Sent on both lanes, and so behind any answer. */
        NOT_SERVING
    }

    private static final List<Verb> VERBS = List.of(Verb.values());

    public PullMessage(Verb verb, long id) {
        this(verb, id, false, Payload.EMPTY);
    }

    /** The packet's bytes must not change. */
    public static PullMessage read(ByteReader in) {
        Verb verb = VERBS.get(in.upTo(VERBS.size() - 1));
        long id = in.i64();
        boolean isBulk = in.bool();
        int length = in.count();
        return new PullMessage(verb, id, isBulk, Payload.of(in.array(), in.skip(length), length));
    }

    /** What comes before the body's length and the body. */
    public void writeHead(ByteWriter out) {
        out.varint(VERBS.indexOf(verb)).i64(id).bool(isBulk);
    }
}
