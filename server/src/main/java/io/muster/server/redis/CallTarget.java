package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.ext.redis.Scalars;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.LeaseCalls;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code MUSTER.CALL} calls, which its connection must know while the command is still in line.
 *
 * @param typeAt the place of the type's word, which follows the options
 */
record CallTarget(int typeAt, String type, String method) {
    static final String KEYWORD = "muster.call";

    private static final Set<String> OPTIONS = Set.of("namespace", "client", "seq", "waitlimit");
    private static final Set<String> TAKING_ITEMS =
            Set.of("take", "poll", "receive", "take-many", "poll-many", "receive-many");

    /** Null if the command has too few words. */
    static @Nullable CallTarget of(byte[][] words) {
        int at = 1;
        while (at + 1 < words.length && OPTIONS.contains(Scalars.keyword(words[at]))) {
            at += 2;
        }
        return words.length < at + 3
                ? null
                : new CallTarget(at, new String(words[at], UTF_8), new String(words[at + 2], UTF_8));
    }

    /** Whether it may wait for other clients' calls. Any method of a deployed type may, and 0.1.0 let those have the last two names. */
    boolean mayWait() {
        return BuiltInMethods.mayWait(type, method)
                || BuiltInMethods.isDeployed(type)
                || type.startsWith("$")
                || type.equals("allreduce")
                || type.equals("tasks");
    }

    /** Whether it takes an item or permits from other clients. */
    boolean takes() {
        return type.equals(LeaseCalls.QUEUE)
                ? TAKING_ITEMS.contains(method)
                : (type.equals(LeaseCalls.SEMAPHORE) || type.equals(LeaseCalls.RUN_CALLS)) && method.equals("acquire");
    }

    /** Why it cannot be called with CLIENT and SEQ, or without them. Null if it can. */
    @Nullable
    String objection(boolean isNumbered) {
        if (takes() && method.endsWith(LeaseCalls.MANY)) {
            return "the Redis port hands out one item at a time: for '" + method + "', use one of Muster's clients";
        }
        if (!isNumbered) {
            return takes() && LeaseOrder.confirms(method)
                    ? "'" + method + "' needs a number, or its item would be lost with its reply: write MUSTER.CALL"
                            + " CLIENT name SEQ n queue NAME " + method + ", or call receive and then confirm"
                    : null;
        }
        return LeaseCalls.isForHolders(type, method)
                ? LeaseCalls.NO_NAMED_HOLDER + ": leave out CLIENT and SEQ, or use take or poll for an item"
                : null;
    }
}
