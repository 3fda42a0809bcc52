package io.muster.forest;

import io.muster.client.Muster;
import io.muster.client.SharedValue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A recipe shared among a number of workers, and where its trees are kept in the run's namespace. */
public record Job(Recipe recipe, int workers) {
    /** Where the workers meet, twice a level. */
    public static final String BARRIER = "levels";

    private static final int LEAST_SHARDS = 4;

    /** Records the job in the namespace, or throws if the namespace already holds a different one. */
    public void register(Muster muster) {
        String mine = "%d workers, %d trees of depth %d, seed %d, %s (checksum %x)"
                .formatted(
                        workers,
                        recipe.trees(),
                        recipe.depth(),
                        recipe.seed(),
                        recipe.data(),
                        recipe.data().checksum());
        SharedValue registered = muster.value("job");
        registered.compareAndSet(null, mine);
        Object theirs = registered.get();
        if (!mine.equals(theirs)) {
            throw new IllegalArgumentException("the namespace is training " + theirs + ", but this run has " + mine);
        }
    }

    /** The model, once any worker has finished. */
    public Forest readForest(Muster muster) {
        return new Forest(IntStream.range(0, recipe.trees())
                .mapToObj(tree -> readTree(muster, tree))
                .toList());
    }

    /** Into how many shares each tree's rows are cut: enough to give every worker one. */
    int shards() {
        return Math.max(LEAST_SHARDS, Math.ceilDiv(workers, recipe.trees()));
    }

    Tree readTree(Muster muster, int number) {
        return muster.value("tree/" + number).get() instanceof long[] encoded
                ? Tree.decode(encoded)
                : recipe.seedling();
    }

    CompletableFuture<Void> writeTreeAsync(Muster muster, int number, Tree tree) {
        return muster.value("tree/" + number).setAsync(tree.encode());
    }
}
