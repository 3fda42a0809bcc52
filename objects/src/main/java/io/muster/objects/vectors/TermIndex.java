package io.muster.objects.vectors;

import io.muster.protocol.Block;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells what the terms of a block of integers come to at a few places, without adding up all of them for each question. It is
 * only a cache, and follows a list of terms that only grows.
 */
final class TermIndex {
    /** A longer term is added again each time, which is about as quick as its place in a table. */
    private static final int MOST_TABLED_ELEMENTS = 32;

    private final Map<Integer, Long> sumsOfShortTerms = new HashMap<>();
    private final List<Term> longTerms = new ArrayList<>();
    private boolean areAllSums = true;
    private int known;

    /** Takes in the terms that are new to it. Returns false if their order matters, so that it cannot answer. */
    boolean catchUp(List<Term> terms, Workbench bench) {
        for (; areAllSums && known < terms.size(); known++) {
            Term term = terms.get(known);
            areAllSums = term.merge() == null || term.merge() == Merge.SUM;
            if (term.count() > MOST_TABLED_ELEMENTS) {
                longTerms.add(term);
                continue;
            }
            Block block = bench.decode(term);
            int[] places = block.places();
            long[] values = block.longs();
            for (int i = 0; i < block.count(); i++) {
                sumsOfShortTerms.merge(places[i], values[i], Long::sum);
            }
        }
        return areAllSums;
    }

    /** Sets the elements at the first so many places to the terms' sums. Other elements may be spoilt. */
    void sumAt(int[] places, int count, long[] elements, Workbench bench) {
        for (int i = 0; i < count; i++) {
            elements[places[i]] = sumsOfShortTerms.getOrDefault(places[i], 0L);
        }
        longTerms.forEach(term -> bench.decode(term).addTo(elements, 0));
    }

    /** As {@link IntegerChunk#magnitude}, or -1 if there are long terms. */
    long magnitude() {
        return longTerms.isEmpty()
                ? IntegerChunk.magnitudeOf(sumsOfShortTerms.values().stream()
                        .mapToLong(Long::longValue)
                        .toArray())
                : -1;
    }
}
