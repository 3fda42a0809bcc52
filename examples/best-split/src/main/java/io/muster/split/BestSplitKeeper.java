package io.muster.split;

import io.muster.client.types.Guard;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

final class BestSplitKeeper implements BestSplit {
    /** Ties go to the lowest feature and threshold, so the winner does not depend on who came first. */
    private static final Comparator<Split> BEST_FIRST = Comparator.comparingDouble(Split::gain)
            .reversed()
            .thenComparingInt(Split::feature)
            .thenComparingDouble(Split::threshold);

    private @Nullable Split best;
    private long offered;

    @Override
    public boolean offer(int feature, double threshold, double gain) {
        if (Double.isNaN(gain)) {
            throw new IllegalArgumentException("the gain is not a number");
        }
        offered++;
        Split split = new Split(feature, threshold, gain);
        boolean better = best == null || BEST_FIRST.compare(split, best) < 0;
        if (better) {
            best = split;
        }
        return better;
    }

    @Override
    public @Nullable Split best() {
        return best;
    }

    @Override
    public Split awaitBest(int offers) {
        Guard.waitUntil(best != null && offered >= offers);
        return Objects.requireNonNull(best);
    }
}
