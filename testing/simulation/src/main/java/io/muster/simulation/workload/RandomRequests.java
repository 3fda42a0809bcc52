package io.muster.simulation.workload;

import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Draws calls to a few objects. Values are mostly unique, so that a lost or doubled call shows in later answers. */
public final class RandomRequests {
    private static final List<String> TYPES =
            List.of("counter", "counter", "map", "latch", "barrier", "allreduce", "value", "queue");
    private static final List<String> KEYS = List.of("a", "b");
    private static final List<String> PARTIES = List.of("ada", "bob", "cyd");

    private final Dice dice;
    private final List<Target> targets = new ArrayList<>();
    private final double readShare;
    private final double deleteShare;
    private final int vectorLength;
    private final RandomArrays arrays;
    private long unique;

    record Target(String type, String name, int parties) {
        ModelRequest call(String method, Object... arguments) {
            return ModelRequest.of(type, name, method, arguments);
        }

        ModelRequest look() {
            return ModelRequest.lookAt(type, name);
        }
    }

    public RandomRequests(Dice dice) {
        this.dice = dice;
        this.readShare = dice.nextDouble(0.1, 0.6);
        this.deleteShare = dice.chance(0.5) ? 0 : 0.03;
        this.vectorLength = dice.oneOf(2, 2, 30, 400);
        this.arrays = new RandomArrays(dice, dice.oneOf(2, 8, 70));
        for (int i = dice.between(2, 9); i > 0; i--) {
            String type = dice.pick(TYPES);
            targets.add(new Target(type, type + "-" + i + "-" + dice.nextInt(1000), dice.between(2, 3)));
        }
    }

    List<Target> targets() {
        return targets;
    }

    public ModelRequest next() {
        Target target = dice.pick(targets);
        if (dice.chance(readShare)) {
            return target.look();
        }
        // A latch that has opened has nothing more to show.
        if (dice.chance(target.type.equals("latch") ? 0.1 : deleteShare)) {
            return target.call("delete");
        }
        return switch (target.type) {
            case "counter" -> changeCounter(target);
            case "map" -> changeMap(target);
            case "latch" -> changeLatch(target);
            case "barrier" -> changeBarrier(target);
            case "allreduce" -> changeAllreduce(target);
            case "value" -> changeValue(target);
            default -> changeQueue(target);
        };
    }

    private ModelRequest changeCounter(Target counter) {
        return switch (dice.nextInt(12)) {
            case 0 -> counter.call("set", ++unique * 1000);
            case 1 -> counter.call("compare-and-set", unique * 1000, ++unique * 1000);
            case 2 -> counter.call("claim", dice.between(1, 5), unique * 1000 + 20);
            case 3, 4, 5 -> counter.call("get-and-add", 1);
            default -> counter.call("add", dice.between(1, 99));
        };
    }

    private ModelRequest changeMap(Target map) {
        String key = dice.pick(KEYS);
        return switch (dice.nextInt(16)) {
            case 0 -> map.call("put", key, ++unique);
            case 1 -> map.call("set", key, ++unique);
            case 2 -> map.call("put-if-absent", key, ++unique);
            case 3 -> map.call("compare-and-set", key, unique, ++unique);
            case 4 -> map.call("remove", key);
            case 5 -> map.call("merge-and-get", key, ++unique, dice.pick(List.of("sum", "min", "max")));
            case 6 -> map.call("merge-all", Map.of("left", histogram(), "right", histogram()));
            case 7 -> map.call("put", "array", arrays.dense());
            case 8 -> map.call("merge-and-get", "array", arrays.operand(), arrays.op());
            case 9, 10 -> map.call("merge", "array", arrays.operand(), arrays.op());
            default -> map.call("merge", "left", histogram());
        };
    }

    private Vector histogram() {
        return Vector.of(LongStream.generate(() -> dice.nextInt(1000))
                .limit(vectorLength)
                .toArray());
    }

    private ModelRequest changeLatch(Target latch) {
        return switch (dice.nextInt(4)) {
            case 0 -> latch.call("init", latch.parties);
            case 1 -> latch.call("count-down");
            case 2 -> latch.call("count-down", dice.pick(PARTIES));
            default -> waiting(latch.call("await"));
        };
    }

    private ModelRequest changeBarrier(Target barrier) {
        int parties = dice.chance(0.15) ? dice.between(1, 3) : barrier.parties;
        return switch (dice.nextInt(8)) {
            case 0 -> barrier.call("arrive", parties);
            case 1, 2 -> barrier.call("arrive", parties, dice.pick(PARTIES), dice.spread(1, 8) - 1);
            case 3 -> waiting(barrier.call("await-round", dice.spread(1, 8) - 1));
            case 4 -> waiting(barrier.call("await", parties, dice.pick(PARTIES), dice.spread(1, 8) - 1));
            default -> waiting(barrier.call("await", parties));
        };
    }

    private ModelRequest changeAllreduce(Target allreduce) {
        long round = dice.spread(1, 12) - 1;
        int parties = dice.chance(0.05) ? 1 : allreduce.parties;
        int party = dice.nextInt(parties);
        Vector vector = contribution(party, round, histogram());
        Object[] arguments = {parties, party, round, "sum", vector};
        return switch (dice.nextInt(5)) {
            case 0 -> waiting(allreduce.call("total", round));
            case 1, 2 -> allreduce.call("contribute", arguments);
            default ->
                waiting(
                        round % 4 == 3
                                ? allreduce.call("allgather", parties, party, round, vector)
                                : allreduce.call("reduce", arguments));
        };
    }

    /** Mostly what the party gave before, as in a rerun. In every third round, partial sums overflow. */
    private static Vector contribution(int party, long round, Vector drawn) {
        long[] elements = drawn.elements();
        if (elements[0] < 30) {
            return Vector.of(Arrays.copyOf(elements, elements.length + 1));
        } else if (elements[0] >= 300) {
            long base = round % 3 != 1 ? 0 : party == 1 ? -3L << 61 : 3L << 61;
            Arrays.setAll(elements, i -> base + 1000 * round + (1L << party) * (i + 1));
        }
        return drawn;
    }

    private ModelRequest changeValue(Target value) {
        return switch (dice.nextInt(4)) {
            case 0 -> value.call("set", ++unique);
            case 1 -> value.call("compare-and-set", unique, ++unique);
            case 2 -> value.call("delete");
            default -> waiting(value.call("await"));
        };
    }

    private ModelRequest changeQueue(Target queue) {
        return switch (dice.nextInt(4)) {
            case 0, 1 -> queue.call("put", ++unique);
            case 2 -> queue.call("poll");
            default -> waiting(queue.call("take"));
        };
    }

    private ModelRequest waiting(ModelRequest request) {
        return dice.chance(0.2) ? request : request.withWaitLimit(dice.spread(1, 1000) - 1);
    }
}
