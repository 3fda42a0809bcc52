package io.muster.node.combine;

import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.records.CombinedMembers;
import io.muster.state.records.Envelope;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/** Adds up the combined calls of several nodes, at a junction or a primary. Owned by the node thread. */
public final class Recombiner {
    /** The wait here is part of the round trip that it is a multiple of, so it must be well below one. */
    private static final double LONGEST_WAIT = 0.25;

    private static final byte[] TOO_LARGE = Status.RESEND_ALONE.result("");

    private final Map<Target, OpenCall> open = new HashMap<>();
    private final SequencedSet<OpenCall> opened = new LinkedHashSet<>();

    /** Those to which no more is expected, which go first. */
    private final SequencedSet<OpenCall> finished = new LinkedHashSet<>();

    private final Envelopes calls = new Envelopes();
    private final Envelopes members = new Envelopes();
    private final Envelope firstMember = new Envelope();
    private final LongSupplier nanoClock;
    private final Replies replies;
    private final CombineWindow window;

    public Recombiner(LongSupplier nanoClock, Replies replies) {
        this.replies = replies;
        this.nanoClock = nanoClock;
        window = new CombineWindow(LONGEST_WAIT, CombineWindow.UNBOUNDED, nanoClock.getAsLong());
    }

    public long bytes() {
        return window.heldBytes();
    }

    public boolean isEmpty() {
        return opened.isEmpty();
    }

    /** Takes a run of combined calls, whose bytes must not change. Only calls with one route are added up. Returns how many were added to another. */
    public int add(long route, byte[] bytes, int offset, int length) {
        return add(route, bytes, offset, length, false);
    }

    boolean hasFinished() {
        return !finished.isEmpty();
    }

    int add(long route, byte[] bytes, int offset, int length, boolean last) {
        int added = 0;
        for (calls.wrap(bytes, offset, length); calls.next(); ) {
            added += add(route, CombinedView.read(calls.body()), last) ? 1 : 0;
        }
        calls.release();
        members.release();
        firstMember.call().release();
        return added;
    }

    /** Until {@link #takeNext} should be called, or {@link Long#MAX_VALUE}. */
    public long nanosUntilDue() {
        return isEmpty() ? Long.MAX_VALUE : window.nanosLeft(opened.getFirst().openedAt, nanoClock.getAsLong());
    }

    /** Writes the oldest call's envelope, and returns its route. One that is too large is dropped, and its parts come again apart. */
    public long takeNext(ByteWriter out) {
        OpenCall oldest = finished.isEmpty() ? opened.getFirst() : finished.removeFirst();
        opened.remove(oldest);
        open.remove(oldest.target, oldest);
        out.makeRoom(oldest.bytes());
        int start = out.size();
        int begun = Envelopes.beginCombined(out);
        oldest.take(out);
        Envelopes.end(out, begun);
        if (out.size() - begun > CombinedView.MAX_BYTES) {
            for (calls.wrap(out.array(), start, out.size() - start); calls.next(); ) {
                CombinedView.read(calls.body()).forEachSender((origin, tag) -> replies.send(origin, tag, TOO_LARGE));
            }
            calls.release();
            out.truncate(start);
        }
        return (Long) oldest.target.route;
    }

    private boolean add(long route, CombinedView combined, boolean last) {
        ByteReader run = combined.members();
        if (!members.wrap(run).next()) {
            throw new MalformedException("a combined call has no members");
        }
        CallView call = members.parseInto(firstMember).call();
        Combiner combiner = Combiners.of(call);
        if (combiner == null) {
            throw new MalformedException("calls of '" + call.type() + "' cannot be combined");
        }
        ByteReader sum = combined.total();
        Partial partial = combiner.read(sum.array(), sum.position(), sum.remaining());
        Target target = new Target(call, partial, route);
        long now = nanoClock.getAsLong();
        window.observeRoundTrip(combined.roundTripMicros() * 1000L);
        window.callsMet(now);
        OpenCall total = open.get(target);
        boolean absorbed = total != null && total.absorb(partial, combined, CombinedMembers.MAX);
        if (total == null || !absorbed) {
            total = new OpenCall(target, Slots.of(call), partial, window, true, now);
            total.addParts(combined);
            open.put(target, total);
            opened.add(total);
        }
        if (last) {
            finished.add(total);
        }
        return absorbed;
    }
}
