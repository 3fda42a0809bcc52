package io.muster.node.compat;

import io.muster.node.entry.Commands;
import io.muster.node.entry.Pieces;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.MalformedException;
import io.muster.replication.Entry;
import io.muster.state.records.Envelope;
import java.util.List;
import java.util.function.Consumer;

/** Reads the calls in one group's entries of release 0.3.0, without applying them. */
public final class Format3Calls {
    private final Pieces pieces = new Pieces();

    /** Each stops at a split, after which a slot's calls may be in another log. */
    Clock clock = new Clock();

    static final class Clock {
        long millis;
    }

    public Format3Calls(List<Entry> piecesBefore) {
        pieces.restore(piecesBefore);
    }

    public static boolean areIn(Entry entry) {
        return Commands.hasCallsUnder(LogRules.VERSION_3, entry);
    }

    /** Takes the group's next entry. */
    void read(Entry entry, Consumer<Envelope> calls) {
        pieces.dropUnlessOfTerm(entry.term());
        List<Entry> all = entry.kind() == Commands.LAST_PIECE ? pieces.take(entry) : null;
        if (entry.kind() == Commands.PIECE) {
            pieces.add(entry);
        } else if (entry.kind() == Commands.SPLIT) {
            clock = new Clock();
        } else if (areIn(entry)) {
            Commands.Calls whole = Commands.Calls.read(all == null ? entry : Pieces.join(all));
            clock.millis += whole.elapsedMillis();
            try {
                forEachIn(whole.envelopes(), calls);
            } catch (MalformedException _) {
                // Applying skips the rest too. Pieces that began before a snapshot also end here.
            }
        }
    }

    private static void forEachIn(ByteReader envelopes, Consumer<Envelope> calls) {
        Envelope envelope = new Envelope();
        for (Envelopes run = new Envelopes().wrap(envelopes); run.next(); ) {
            if (run.isCombined()) {
                forEachIn(CombinedView.read(run.body()).members(), calls);
            } else if (!run.isFold()) {
                calls.accept(run.parseInto(envelope));
            }
        }
    }
}
