package io.muster.node.relay;

import io.muster.protocol.eras.Era;
import io.muster.protocol.eras.EraQuestion;
import io.muster.protocol.eras.EraRange;
import io.muster.protocol.eras.SeenEras;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What all of a node's Redis clients have seen, in each namespace. Thread-safe. */
public final class WitnessedEras {
    /** With more, it looks for those that have been dropped. */
    private static final int FEW_NAMESPACES = 64;

    /** Well above what a cluster may have, so only tokens that are made up can reach it. */
    private static final int MOST_NAMESPACES = 1 << 15;

    /** The first has gone longest without a check that it still exists. */
    private final Long2ObjectLinkedOpenHashMap<Evidence> byNamespace = new Long2ObjectLinkedOpenHashMap<>();

    private record Evidence(SeenEras seen, Object2LongMap<Era> lastSeenAt) {}

    /** A question, with the era that was kept for its slot and the cluster time of that era's last answer. */
    record Doubt(EraQuestion question, Era kept, long seenAt) {}

    /**
     * Takes note of where an answer came from and returns null, or returns what must be asked before it may be used.
     *
     * @param check is given namespaces that it should {@link #forget} if they take no more calls
     */
    synchronized @Nullable Doubt note(
            long namespace, EraRange range, long index, long clusterTime, LongConsumer check) {
        Evidence evidence = evidenceOf(namespace, check);
        EraQuestion question = evidence.seen.note(range, index);
        if (question != null) {
            Era kept = Objects.requireNonNull(evidence.seen.eraAt(question.slot()));
            return new Doubt(question, kept, evidence.lastSeenAt.getLong(kept));
        }
        int eras = evidence.lastSeenAt.size();
        evidence.lastSeenAt.put(range.era(), clusterTime);
        if (evidence.lastSeenAt.size() > eras) {
            evidence.lastSeenAt.keySet().retainAll(evidence.seen.eras());
        }
        return null;
    }

    synchronized void learn(long namespace, Doubt doubt, long end) {
        Evidence evidence = byNamespace.get(namespace);
        if (evidence != null) {
            evidence.seen.learn(doubt.question.eras(), end);
        }
    }

    synchronized void forget(long namespace, Era era) {
        Evidence evidence = byNamespace.get(namespace);
        if (evidence != null) {
            evidence.seen.forget(era);
        }
    }

    synchronized void forget(long namespace) {
        byNamespace.remove(namespace);
    }

    private Evidence evidenceOf(long namespace, LongConsumer check) {
        Evidence evidence = byNamespace.get(namespace);
        if (evidence == null) {
            if (byNamespace.size() == MOST_NAMESPACES) {
                byNamespace.removeFirst();
            }
            // Two for each newcomer, so that the dropped ones go faster than they come.
            for (int i = 0; i < 2 && byNamespace.size() >= FEW_NAMESPACES; i++) {
                long oldest = byNamespace.firstLongKey();
                byNamespace.getAndMoveToLast(oldest);
                check.accept(oldest);
            }
            evidence = new Evidence(new SeenEras(), new Object2LongOpenHashMap<>());
            byNamespace.put(namespace, evidence);
        }
        return evidence;
    }
}
