package io.muster.state.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * How far a namespace is over its quota. Like a full node, it takes checkpoints for a while, since they free results.
 * A list of the generations that are over has each of them once for every step.
 */
public final class QuotaSteps {
    /** It refuses data, and named clients' calls that free nothing. */
    public static final int OVER = 1;

    /** It also refuses checkpoints that add much. */
    public static final int PAST_LARGE_CHECKPOINTS = 2;

    /** It also refuses new checkpoints of any size, and whatever else adds an object. */
    public static final int PAST_ALL_GROWTH = 3;

    /** How the message of a call that is refused for this begins. */
    public static final String CAUSE = "the namespace is over its quota";

    private QuotaSteps() {}

    public static boolean areCauseOf(byte[] refusal) {
        return new String(refusal, 1, refusal.length - 1, UTF_8).startsWith(CAUSE);
    }

    public static SortedMap<Long, Integer> byGeneration(long[] listed) {
        SortedMap<Long, Integer> steps = new TreeMap<>();
        Arrays.stream(listed).forEach(generation -> steps.merge(generation, 1, Integer::sum));
        return steps;
    }

    public static long[] list(SortedMap<Long, Integer> steps) {
        return steps.entrySet().stream()
                .flatMapToLong(over -> LongStream.generate(over::getKey).limit(over.getValue()))
                .toArray();
    }
}
