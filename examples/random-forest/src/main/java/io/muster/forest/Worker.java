package io.muster.forest;

import io.muster.client.Barrier;
import io.muster.client.Counter;
import io.muster.client.Muster;
import io.muster.client.SharedMap;
import io.muster.protocol.SparseLongs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One worker's whole program. It has no code for failures: its client is named, so a rerun resumes at the last
 * checkpoint, makes the same calls, and gets their original results until it has caught up.
 */
final class Worker {
    private static final int PAGE_SIZE = 10_000;

    private final Muster muster;
    private final Job job;
    private final int number;
    private final IntConsumer afterMerge;
    private int level;

    /** {@code afterMerge} is told the level. */
    Worker(Muster muster, Job job, int number, IntConsumer afterMerge) {
        this.muster = muster;
        this.job = job;
        this.number = number;
        this.afterMerge = afterMerge;
    }

    void run() {
        Barrier barrier = muster.barrier(Job.BARRIER, job.workers());
        level = muster.resume().map(state -> ByteBuffer.wrap(state).getInt()).orElse(0);
        while (level < job.recipe().depth()) {
            claimEach("shards-claimed/" + level, job.recipe().trees() * job.shards(), this::count);
            barrier.await(number, 2L * level);
            claimEach("trees-claimed/" + level, job.recipe().trees(), this::split);
            barrier.await(number, 2L * level + 1);
            level++;
            muster.checkpoint(ByteBuffer.allocate(Integer.BYTES).putInt(level).array());
        }
    }

    private void claimEach(String name, int total, IntConsumer task) {
        Counter counter = muster.counter(name);
        for (Counter.Claim claim = counter.claim(1, total); !claim.isEmpty(); claim = counter.claim(1, total)) {
            task.accept((int) claim.first());
        }
    }

    /** Adds one shard of the rows to one tree's histograms. */
    private void count(int index) {
        int tree = index % job.recipe().trees();
        int shard = index / job.recipe().trees();
        Map<String, Object> counted = new HashMap<>();
        job.recipe()
                .count(tree, job.readTree(muster, tree), shard, job.shards())
                .forEach((node, cells) -> counted.put(node.toString(), sparse(cells)));
        histograms(muster, tree).mergeAll(counted);
        afterMerge.accept(level);
    }

    /** Turns one tree's summed histograms into its next level. */
    private void split(int tree) {
        Map<Integer, long[]> sums = new HashMap<>();
        String after = null;
        do {
            SharedMap.Page page = histograms(muster, tree).page(after, PAGE_SIZE);
            page.entries().forEach((node, cells) -> sums.put(Integer.valueOf(node), (long[]) cells));
            after = page.next();
        } while (after != null);
        Tree grown = job.recipe().split(tree, job.readTree(muster, tree), sums);
        muster.chain(next -> {
            job.writeTreeAsync(next, tree, grown);
            return histograms(next, tree).deleteAsync();
        });
    }

    private static SharedMap histograms(Muster muster, int tree) {
        return muster.map("histograms/" + tree);
    }

    /** A shard has few rows in any one leaf, so most of its cells are zero. */
    private static SparseLongs sparse(long[] cells) {
        int[] used = IntStream.range(0, cells.length).filter(i -> cells[i] != 0).toArray();
        return new SparseLongs(
                cells.length, used, Arrays.stream(used).mapToLong(i -> cells[i]).toArray());
    }
}
