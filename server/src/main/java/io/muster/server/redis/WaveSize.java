package io.muster.server.redis;

import io.muster.ext.redis.Wave;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Chooses how many of a pipeline's commands to run side by side, by how many the last waves got through. */
final class WaveSize {
    private static final int LONGEST_REST = 1024;

    private final int leastSlots;
    private final int least;
    private final int most;
    private int wanted;

    /** After waves that gained nothing, so many are left out, since the keys are probably large or in demand. */
    private int rest;

    private int restLeft;

    /** A wave needs commands on {@code leastSlots} slots. It is offered {@code first}, and later {@code least} to {@code most}. */
    WaveSize(int leastSlots, int least, int first, int most) {
        this.leastSlots = leastSlots;
        this.least = least;
        this.most = most;
        wanted = first;
    }

    /** The commands at the head of the queue that a wave takes, or none if it would not help. */
    List<RedisRequest> choose(Iterable<RedisRequest> queue, Predicate<RedisRequest> takes) {
        List<RedisRequest> chosen = new ArrayList<>();
        int slots = 0;
        int weight = 0;
        for (RedisRequest request : queue) {
            weight += request.weight;
            if (request.step == null || !takes.test(request) || chosen.size() == wanted || weight > Wave.MOST_BYTES) {
                break;
            }
            slots += !chosen.isEmpty() && chosen.getLast().slot == request.slot ? 0 : 1;
            chosen.add(request);
        }
        if (slots >= leastSlots && restLeft == 0) {
            return chosen;
        }
        restLeft = Math.max(0, restLeft - 1);
        return List.of();
    }

    void adapt(int asked, int done) {
        wanted = Math.clamp(2L * (done == asked ? wanted : done), least, most);
        boolean gained = done >= leastSlots;
        rest = gained ? rest * 3 / 4 : Math.clamp(4L * rest, least, LONGEST_REST);
        restLeft = gained ? 0 : rest;
    }
}
