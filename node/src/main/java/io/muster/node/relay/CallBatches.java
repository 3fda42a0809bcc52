package io.muster.node.relay;

import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.CallView;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The calls that a relay has gathered in this turn, by group and kind. */
final class CallBatches {
    private static final int KINDS = 4;

    private final Int2ObjectMap<EnvelopeWriter> open = new Int2ObjectOpenHashMap<>();
    private final IntArrayList openKeys = new IntArrayList();
    private final Deque<EnvelopeWriter> spare = new ArrayDeque<>();
    private List<CallSection> sections = new ArrayList<>();
    private final RelayNode home;
    private final int origin;
    private final int offeredBytes;
    private final PathCounters counters;
    private int gatheredBytes;

    CallBatches(RelayNode home, int origin, int offeredBytes, PathCounters counters) {
        this.home = home;
        this.offeredBytes = offeredBytes;
        this.counters = counters;
        this.origin = origin;
    }

    int gatheredBytes() {
        return gatheredBytes;
    }

    /** Whether the call stays here until its primary pulls it. */
    boolean offers(PendingCall call) {
        return call.length >= offeredBytes && !call.isMember() && call.unsentBytes == 0;
    }

    void add(PendingCall call, boolean again) {
        int length = call.length - call.unsentBytes;
        gatheredBytes += length;
        Envelopes.Kind kind = Envelopes.Kind.of(call.isRead, again || call.isMember());
        if (offers(call)) {
            sections.add(offerOf(call, kind));
            return;
        }
        EnvelopeWriter run = runOf(call.group, kind, CallSheets.sideOf(call));
        if (call.isMember()) {
            counters.count(PathEvent.MEMBERS_PROBED);
            addProbe(run, call);
        } else if (again) {
            run.addWhole(call.from(origin, length));
        } else {
            run.add(call.from(origin, length));
        }
    }

    /** Its header and fingerprint let the primary find its record, or refuse it, without the rest. */
    private CallSection offerOf(PendingCall call, Envelopes.Kind kind) {
        CallView whole = new CallView().wrap(call.bytes, call.offset, call.length);
        var rest = new CallSection.Rest(CallSection.restOf(whole, call.length), home.onlyFrees(whole));
        byte[] start = call.from(origin, call.length - rest.bytes()).envelope().toArray();
        return new CallSection(call.group, kind, rest, start, 0, start.length);
    }

    private void addProbe(EnvelopeWriter run, PendingCall call) {
        EnvelopeWriter member = new EnvelopeWriter(0);
        member.addWhole(call.from(origin, call.length));
        Envelopes.writeProbe(run.bytes(), origin, call.tag, member.bytes());
    }

    private EnvelopeWriter runOf(int group, Envelopes.Kind kind, int side) {
        int key = (group * CallSheets.SIDES + side) * KINDS + kind.code();
        EnvelopeWriter run = open.get(key);
        if (run == null) {
            run = spare.isEmpty() ? new EnvelopeWriter(0) : spare.pop();
            open.put(key, run);
            openKeys.add(key);
        }
        return run;
    }

    /** Everything gathered, as {@link RelayNode#forward} takes it. */
    List<CallSection> take() {
        for (int i = 0; i < openKeys.size(); i++) {
            int key = openKeys.getInt(i);
            EnvelopeWriter run = open.remove(key);
            byte[] bytes = run.take();
            sections.add(new CallSection(
                    key / KINDS / CallSheets.SIDES, Envelopes.Kind.ofCode(key % KINDS), bytes, 0, bytes.length));
            spare.push(run);
        }
        openKeys.clear();
        gatheredBytes = 0;
        List<CallSection> taken = sections;
        sections = new ArrayList<>();
        return taken;
    }
}
