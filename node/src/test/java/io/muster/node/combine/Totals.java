package io.muster.node.combine;

import io.muster.node.pile.PileMemory;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Payload;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.List;

/** Makes combined calls as a home and a primary do, without a node. */
public final class Totals {
    private Totals() {}

    /** Its piles' ids follow the one given. */
    public static HomePiles newHome(int node, long lastId) {
        return new HomePiles(node, new PileMemory(1L << 30), Payload.BULK_BYTES, () -> 0, () -> {}, lastId);
    }

    public static void add(HomePiles home, int origin, long tag, CallView call) {
        var member = new EnvelopeWriter.Call(
                origin,
                tag,
                Envelope.fingerprintOf(call),
                call.bytes(),
                0,
                call.operationOffset(),
                call.argumentsOffset());
        home.add(call, HomePiles.combinerOf(call).of(call), member, null, false);
    }

    /** Closes the piles that have been opened, and gives their envelopes. */
    public static List<Payload> close(HomePiles home) {
        List<Payload> envelopes = new ArrayList<>();
        for (HomePiles.News opened; (opened = home.news.poll()) != null; ) {
            envelopes.add(opened.pile().close());
        }
        return envelopes;
    }

    /** A probe for the first pile that has been opened. */
    public static byte[] probe(HomePiles home) {
        return home.news.element().pile().probe().toArray();
    }

    /** The watcher runs after each addition. */
    public static byte[] addUp(List<byte[]> runs, PileMemory memory, Runnable watcher) {
        CombinedCalls sum = new CombinedCalls(memory);
        for (byte[] run : runs) {
            sum.add(Payload.of(run));
            watcher.run();
        }
        return sum.finish().toArray();
    }
}
