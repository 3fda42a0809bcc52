package io.muster.state.compat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.Arguments;
import io.muster.protocol.CallView;
import io.muster.protocol.Values;
import io.muster.state.core.Replies;

/**
 * Formats 3 and 4 had {@code stage-shared BATCH TURN SET WORKER OTHERS OFFER}, in which a primary had added up several batches'
 * writes. OTHERS holds the origins and tags of the other batches' calls.
 */
public final class SharedPieces {
    private static final byte[] METHOD = "stage-shared".getBytes(UTF_8);

    private SharedPieces() {}

    public static boolean areStagedBy(CallView call) {
        return call.method().is(METHOD);
    }

    public static long[] readOthers(CallView call, Arguments arguments) {
        if (!areStagedBy(call)) {
            return new long[0];
        }
        long[] others = arguments.longs("OTHERS");
        arguments.longs("OFFER");
        return others;
    }

    /** Answers the others, and returns the same answer for the call itself. */
    public static byte[] tell(long[] others, long ticket, int batches, long batch, Replies replies) {
        byte[] result = Values.result(new long[] {ticket, batches, batch});
        for (int i = 0; i + 1 < others.length; i += 2) {
            replies.send((int) others[i], others[i + 1], result);
        }
        return result;
    }
}
