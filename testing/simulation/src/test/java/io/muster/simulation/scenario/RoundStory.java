package io.muster.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** The main job: in one chain, each named worker makes two merges, waits for the others, and then claims and reads. */
abstract class RoundStory extends CombiningStory {
    static final int GROUPS = 3;

    // Each is in a group of its own.
    static final String FIRST_MAP = tagOfGroup(0) + "stats";
    static final String SECOND_MAP = tagOfGroup(1) + "stats";
    static final String BARRIER = tagOfGroup(2) + "step";

    static final String COUNTER = tagOfGroup(1) + "indices";

    record Release(long index, long total) {}

    @Override
    Setup setup() {
        return new Setup(3).groups(GROUPS, 3);
    }

    private static String tagOfGroup(int group) {
        int share = Slots.COUNT / GROUPS;
        return tagIn(group * share + share / 4, (group + 1) * share - share / 4);
    }

    Machine primaryOf(String object) {
        return cluster.machineOf(cluster.health()
                .primaryOf(cluster.newestMap().groupOwning(Slots.ofName(object)).id()));
    }

    /** Ones, but for a last element that tells the workers apart. */
    static long[] histogramOf(int worker) {
        return LongStream.concat(LongStream.generate(() -> 1).limit(511), LongStream.of(worker))
                .toArray();
    }

    static CompletableFuture<Release> round(Muster worker, int parties, long[] histogram) {
        List<CompletableFuture<Long>> results = new ArrayList<>();
        return worker.chainAsync(next -> {
                    next.sideBySide(() -> {
                        next.map(FIRST_MAP).mergeAsync("sums", histogram);
                        next.map(SECOND_MAP).mergeAsync("sums", histogram);
                    });
                    next.barrier(BARRIER, parties).awaitAsync();
                    List<CompletableFuture<long[]>> read = new ArrayList<>();
                    next.sideBySide(() -> {
                        results.add(next.counter(COUNTER).incrementAndGetAsync());
                        read.add(next.map(FIRST_MAP).getLongsAsync("sums"));
                    });
                    return read.getFirst();
                })
                .thenCombine(results.getFirst(), (sums, index) -> new Release(index, onlyElementOf(sums)));
    }

    long totalOf(String map) {
        return onlyElementOf(
                valueOf(cluster.connect("reader", null).muster().map(map).getLongsAsync("sums")));
    }

    private static long onlyElementOf(long[] sums) {
        assertThat(Arrays.copyOf(sums, sums.length - 1)).containsOnly(sums[0]);
        return sums[0];
    }
}
