package io.muster.node.entry;

import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.EraTable;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.replication.Entry;
import io.muster.state.api.GroupState;
import io.muster.state.apply.WholeReads;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.records.CallList;
import io.muster.state.records.Envelope;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds calls to a state a few dozen at a time, so that the state can fetch their data together. */
public final class CallRuns {
    private static final Logger LOG = LoggerFactory.getLogger(CallRuns.class);
    private static final int RUN = 64;

    /** Fewer calls than this gain nothing from it. */
    private static final int LEAST_PREFETCHED = 3;

    private final Envelopes envelopes = new Envelopes();
    private final CombinedRuns combined = new CombinedRuns();
    private final Envelope[] calls = new Envelope[RUN];

    /** The entry that begins just before each call, if one does. */
    private final Commands.@Nullable Calls[] beginnings = new Commands.Calls[RUN + 1];

    private int count;
    private int total;
    private boolean full;

    private record ValueRead(long namespace, ByteBuffer operation) {
        ValueRead(CallView call) {
            this(
                    call.namespace(),
                    ByteBuffer.wrap(call.bytes(), call.operationOffset(), call.end() - call.operationOffset()));
        }
    }

    public CallRuns() {
        Arrays.setAll(calls, _ -> new Envelope());
    }

    /** Applies {@link Commands#CALLS} entries, and returns how many calls they had. A run may span several. */
    int apply(GroupState state, List<Entry> entries, Replies replies) {
        total = 0;
        for (Entry entry : entries) {
            if (beginnings[count] != null) {
                runParsed(state, replies);
            }
            Commands.Calls beginning = Commands.Calls.read(entry);
            beginnings[count] = beginning;
            ByteReader in = beginning.envelopes();
            parse(state, in.array(), in.position(), in.remaining(), replies);
        }
        runParsed(state, replies);
        return total;
    }

    /** Runs calls that are in no entry, as reads are. Returns how many there were. */
    public int run(GroupState state, byte[] bytes, int offset, int length, Replies replies) {
        total = 0;
        full = false;
        parse(state, bytes, offset, length, replies);
        runParsed(state, replies);
        return total;
    }

    /** Adds up a figure over the calls that may read whole maps. A crowd that gets one value counts once. */
    long sumOverWholeReads(ByteReader run, ToLongFunction<CallView> figure) {
        long sum = 0;
        ValueRead last = null;
        try {
            for (envelopes.wrap(run); envelopes.next(); ) {
                if ((envelopes.tag() & Envelopes.MAY_READ_WHOLE) == 0 || envelopes.isCombined() || envelopes.isFold()) {
                    envelopes.skipRows();
                    last = null;
                } else if (last == null || envelopes.isWhole() || envelopes.namespace() != last.namespace) {
                    CallView call = envelopes.parseInto(calls[0]).call();
                    ValueRead read = WholeReads.keepsResult(call) ? new ValueRead(call) : null;
                    sum += read != null && read.equals(last) ? 0 : figure.applyAsLong(call);
                    last = read;
                    call.release();
                } else {
                    envelopes.skipAlike();
                }
            }
        } catch (MalformedException _) {
            // It is reported when the run gets there.
        }
        envelopes.release();
        return sum;
    }

    private void parse(GroupState state, byte[] bytes, int offset, int length, Replies replies) {
        try {
            for (envelopes.wrap(bytes, offset, length); envelopes.next(); ) {
                boolean beginsList = envelopes.listGoesOn();
                if (count == RUN || beginsList || envelopes.isCombined() || envelopes.isFold()) {
                    runParsed(state, replies);
                }
                if (envelopes.isCombined()) {
                    total += combined.apply(state, CombinedView.read(envelopes.body()), full, replies);
                } else if (envelopes.isFold()) {
                    total += combined.applyFold(state, envelopes.body(), full, replies);
                } else if (beginsList) {
                    runList(state, envelopes.takeList(), replies);
                } else {
                    envelopes.parseInto(calls[count]);
                    count++;
                }
            }
        } catch (MalformedException e) {
            // Stopping would stop every replica, again on each replay. All skip the same calls, and relays resend them.
            LOG.error("A peer passed on a malformed call: {}", e.getMessage());
        }
        envelopes.release();
        combined.release();
    }

    private void runParsed(GroupState state, Replies replies) {
        int parsed = count;
        count = 0;
        if (parsed >= LEAST_PREFETCHED) {
            state.prefetch(calls, parsed);
        }
        for (int i = 0; i < parsed; i++) {
            beginEntryAt(i, state, replies);
            run(state, calls[i], replies);
            calls[i].call().release();
        }
        beginEntryAt(parsed, state, replies);
        total += parsed;
    }

    private void runList(GroupState state, CallList list, Replies replies) {
        if (list.moveTo(0).call().isRead()) {
            for (int i = 0; i < list.size(); i++) {
                run(state, list.moveTo(i), replies);
            }
        } else {
            state.applyAll(list, full, replies);
        }
        total += list.size();
    }

    private void run(GroupState state, Envelope call, Replies replies) {
        if (!call.call().isRead()) {
            state.apply(call, full, replies);
        } else if (EraTable.isAskedFor(call.call())) {
            replies.sendEras(call.origin(), call.tag(), Slots.of(call.call()));
        } else if (!replies.putsOffRead(call.origin(), call.tag())) {
            state.read(call, replies);
        }
    }

    private void beginEntryAt(int index, GroupState state, Replies replies) {
        Commands.Calls beginning = beginnings[index];
        if (beginning != null) {
            beginnings[index] = null;
            full = beginning.full();
            state.allow(beginning.room());
            state.advance(beginning.elapsedMillis(), beginning.clusterTime(), replies);
        }
    }
}
