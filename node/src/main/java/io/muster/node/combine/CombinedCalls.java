package io.muster.node.combine;

import io.muster.node.pile.Gatherings;
import io.muster.node.pile.Pile;
import io.muster.node.pile.PileMemory;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Payload;
import io.muster.state.records.CombinedMembers;
import io.muster.state.records.Envelope;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds up runs of combined calls, target by target, at a primary or a junction. No envelope spans two chunks of a run.
 * A call that meets no other is passed on as it came.
 */
final class CombinedCalls implements Gatherings.Sum {
    private static final int MOST_HEAD_BYTES = Envelopes.HEADER_BYTES + 32;

    private final PileMemory memory;
    private final List<OfTarget> all = new ArrayList<>();
    private final Int2ObjectMap<OfTarget> latestByHash = new Int2ObjectOpenHashMap<>();
    private long longestPart;
    private long unaddedBytes;

    CombinedCalls(PileMemory memory) {
        this.memory = memory;
    }

    /** One envelope. With no total it is a probe. */
    static Payload encode(int targetHash, ByteWriter senders, ByteWriter members, @Nullable Pile total) {
        int totalBytes = total == null ? 0 : total.likelyEncodedBytes();
        ByteWriter out = new ByteWriter(MOST_HEAD_BYTES + senders.size() + members.size() + totalBytes);
        Payload envelope = encode(out, targetHash, senders, members, total);
        return out.size() < out.array().length / 2 ? out.takePayload() : envelope;
    }

    /** The same at the end of a writer, whose bytes it shares. */
    static Payload encode(
            ByteWriter out, int targetHash, ByteWriter senders, ByteWriter members, @Nullable Pile total) {
        int start = out.size();
        int begun = Envelopes.beginCombined(out);
        CombinedView.begin(out, targetHash, senders, members.size()).raw(members.array(), 0, members.size());
        if (total != null) {
            total.writeTo(out);
        }
        Envelopes.end(out, begun);
        return Payload.of(out.array(), start, out.size() - start);
    }

    /** Those of a run that hold any of these piles. */
    static Payload sentBy(Set<OfferedPile.Id> piles, Payload calls) {
        List<Payload> found = new ArrayList<>();
        for (int chunk = 0; chunk < calls.chunkCount(); chunk++) {
            for (Envelopes run = new Envelopes().wrap(calls.chunk(chunk)); run.next(); ) {
                List<OfferedPile.Id> senders = new ArrayList<>();
                CombinedView.read(run.body())
                        .forEachSender((origin, tag) -> senders.add(new OfferedPile.Id(Envelopes.nodeOf(origin), tag)));
                if (senders.stream().anyMatch(piles::contains)) {
                    found.add(Payload.of(run.array(), run.start(), run.end() - run.start()));
                }
            }
        }
        return Payload.join(found);
    }

    @Override
    public void add(Payload part) {
        longestPart = Math.max(longestPart, part.length());
        for (int chunk = 0; chunk < part.chunkCount(); chunk++) {
            for (Envelopes run = new Envelopes().wrap(part.chunk(chunk)); run.next(); ) {
                CombinedView call = CombinedView.read(run.body());
                OfTarget earlier = latestByHash.get(call.targetHash());
                if (earlier == null || !earlier.add(call)) {
                    all.add(new OfTarget(call, Payload.of(run.array(), run.start(), run.end() - run.start())));
                    latestByHash.put(call.targetHash(), all.getLast());
                    unaddedBytes += earlier == null ? 0 : run.end() - run.start();
                }
            }
        }
    }

    /** Parts that do not shrink by meeting, as when they have different keys, could fill the heap. */
    @Override
    public boolean isFull() {
        long bytes = unaddedBytes;
        for (OfTarget each : all) {
            bytes += each.sum.bytes();
        }
        return bytes > memory.limitBytes() / 2 + 2 * longestPart;
    }

    @Override
    public Payload finish() {
        return Payload.join(all.stream().map(OfTarget::finish).toList());
    }

    private final class OfTarget {
        final Pile sum = new Pile(memory);
        private final CombinedView first;
        private final Payload firstEnvelope;
        private final ByteWriter senders = new ByteWriter(0);
        private final ByteWriter members = new ByteWriter(0);
        private @Nullable Target target;

        OfTarget(CombinedView first, Payload firstEnvelope) {
            this.first = first;
            this.firstEnvelope = firstEnvelope;
        }

        boolean add(CombinedView call) {
            return (target != null || take(first)) && take(call);
        }

        Payload finish() {
            boolean hasSeveral = senders.size() > first.senders().remaining();
            Payload envelope = hasSeveral ? encode(first.targetHash(), senders, members, sum) : firstEnvelope;
            sum.free();
            return envelope;
        }

        private boolean take(CombinedView call) {
            Envelopes run = new Envelopes().wrap(call.members());
            CallView member = run.next() ? run.parseInto(new Envelope()).call() : null;
            Combiner combiner = member == null ? null : Combiners.of(member);
            if (member == null || combiner == null) {
                throw new MalformedException("a combined call has no members that can be combined");
            }
            ByteReader total = call.total();
            Partial partial = combiner.read(total.array(), total.position(), total.remaining());
            Target offered = new Target(member, partial);
            target = target == null ? offered : target;
            if (!offered.equals(target) || !sum.tryAdd(partial, CombinedMembers.MAX, true)) {
                return false;
            }
            Payload.of(call.senders()).writeTo(senders);
            Payload.of(call.members()).writeTo(members);
            return true;
        }
    }
}
