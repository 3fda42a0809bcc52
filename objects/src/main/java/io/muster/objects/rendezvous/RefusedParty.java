package io.muster.objects.rendezvous;

import io.muster.objects.core.Arguments;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whose contribution to an allreduce was refused, as far as its arguments tell.
 *
 * @param party negative unless it is a party's number
 */
public record RefusedParty(long party, long round) {
    private static final Set<String> CONTRIBUTIONS = Set.of("reduce", "contribute", "allgather", "broadcast");

    /** Null if the arguments name no round. Every contribution, and no other method, begins with PARTIES, PARTY and ROUND. */
    public static @Nullable RefusedParty read(ByteReader arguments) {
        try {
            readScalar(arguments);
            long party = readScalar(arguments) instanceof Long number ? number : -1;
            return readScalar(arguments) instanceof Long round && round >= 0 && round <= Arguments.LAST_ROUND
                    ? new RefusedParty(party, round)
                    : null;
        } catch (MalformedException e) {
            return null;
        }
    }

    /** The start of the call is enough. */
    public static boolean isContribution(CallView call) {
        return call.type().toString().equals(LiveAllreduce.TYPE.name())
                && CONTRIBUTIONS.contains(call.method().toString());
    }

    /** The method {@code fail} is a contribution that is always refused. */
    static Refusal refusalIn(Arguments arguments) {
        arguments.integer("PARTIES");
        arguments.integer("PARTY");
        arguments.integer("ROUND");
        return new Refusal(Status.BAD_ARGUMENT, arguments.text("REASON"));
    }

    /** Text is stepped over, and a larger value ends the search, since decoding either could take much heap. */
    private static @Nullable Object readScalar(ByteReader in) {
        if (in.peek() > Values.TEXT) {
            throw new MalformedException("expected a number");
        } else if (in.peek() < Values.TEXT) {
            return Values.read(in);
        }
        in.u8();
        in.skip(in.count());
        return null;
    }

    /**
     * For a node that refuses a call before its group has seen it: the operation that tells the other parties, or null
     * if the call is no contribution. The start of the call is enough.
     */
    public static @Nullable ByteWriter notice(CallView call, String cause) {
        if (!isContribution(call)) {
            return null;
        }
        RefusedParty refused = read(call.arguments());
        if (refused == null) {
            return null;
        }
        ByteWriter out = Operation.begin(
                new ByteWriter(), LiveAllreduce.TYPE.name(), call.name().toString(), "fail");
        for (Object argument : new Object[] {0, refused.party, refused.round, cause}) {
            Values.write(out, argument);
        }
        return out;
    }
}
