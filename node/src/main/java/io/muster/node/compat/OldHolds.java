package io.muster.node.compat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.node.entry.Commands;
import io.muster.node.entry.Pieces;
import io.muster.node.wire.Envelopes;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedLongs;
import io.muster.replication.Entry;
import io.muster.state.api.GroupState;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What some entries of release 0.3.0 show of its Redis pipelines' holds. It granted one by an estimate of the heap that
 * a replay lacks. But only a hold that was granted is later told to {@code run}, or counts in a {@code finish}.
 */
public final class OldHolds {
    private static final byte[] TYPE = "@wave".getBytes(UTF_8);

    /** By hold, the place in its pipeline below which it must have been granted. */
    private final Long2IntMap grantedBelow = new Long2IntOpenHashMap();

    /** Its id is a {@link GroupState#holdId}. */
    public record Hold(long id, long firstPlace) {}

    private interface Steps {
        void accept(String method, long holdId, ByteReader rest);
    }

    public static boolean mayBeIn(Entry entry) {
        return Commands.hasCallsUnder(LogRules.VERSION_3, entry);
    }

    /** The holds of an entry that follows these pieces. */
    public static List<Hold> in(Entry entry, Pieces before) {
        List<Hold> holds = new ArrayList<>();
        forEachStep(entry, before, (method, id, rest) -> {
            if (method.equals("hold")) {
                holds.add(
                        new Hold(id, Arrays.stream(PackedLongs.read(rest)).min().orElse(0)));
            }
        });
        return holds;
    }

    /** Takes a group's next entry, and moves that group's pieces on past it. */
    public void read(Entry entry, Pieces pieces) {
        pieces.dropUnlessOfTerm(entry.term());
        forEachStep(entry, pieces, (method, id, rest) -> {
            if (method.equals("run")) {
                grantedBelow.put(id, Integer.MAX_VALUE);
            } else if (method.equals("finish")) {
                grantedBelow.put(id, Math.max(grantedBelow.get(id), rest.upTo(Integer.MAX_VALUE)));
            }
        });
        if (entry.kind() == Commands.PIECE) {
            pieces.add(entry);
        } else if (entry.kind() == Commands.LAST_PIECE) {
            pieces.take(entry);
        }
    }

    public boolean showsGranted(Hold hold) {
        return hold.firstPlace < grantedBelow.get(hold.id);
    }

    public void forget(Hold hold) {
        grantedBelow.remove(hold.id);
    }

    private static void forEachStep(Entry entry, Pieces before, Steps steps) {
        if (!mayBeIn(entry)) {
            return;
        }
        Envelopes run =
                new Envelopes().wrap(Commands.Calls.read(whole(entry, before)).envelopes());
        Envelope envelope = new Envelope();
        try {
            while (run.next()) {
                if (!run.isCombined()
                        && !run.isFold()
                        && run.parseInto(envelope).call().type().is(TYPE)) {
                    step(envelope.call(), steps);
                }
            }
        } catch (MalformedException _) {
            // Applying skips the rest too. Pieces that began before a snapshot also end here, and follow no later hold.
        }
    }

    private static void step(CallView call, Steps steps) {
        ByteReader in = new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength());
        try {
            long id = GroupState.holdId(in.i64(), Slots.of(call));
            in.varint(); // The wave's home.
            steps.accept(call.method().toString(), id, in);
        } catch (MalformedException _) {
            // The call was refused.
        }
    }

    private static Entry whole(Entry entry, Pieces before) {
        if (entry.kind() == Commands.CALLS) {
            return entry;
        }
        List<Entry> all = new ArrayList<>(before.toList());
        all.add(entry);
        return Pieces.join(all);
    }
}
