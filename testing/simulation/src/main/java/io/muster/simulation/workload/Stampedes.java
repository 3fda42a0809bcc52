package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;

import io.muster.protocol.NdArray;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Clients that merge arrays into one key at the same instant, so that they are combined. Now and then the key is near
 * overflow or holds another length, or a vector cannot be combined, and each call must still get its own answer. Between
 * merges they sometimes meet at an allreduce.
 */
public final class Stampedes implements Workload {
    static final int LENGTH = 600;

    private final Dice dice;
    private final String map;
    private final List<SimulatedClient> callers;
    private final int largestCount;

    /** Null if the clients merge vectors of longs. */
    private final @Nullable RandomArrays arrays;

    private int unanswered;
    private int allreduces;
    private boolean finishing;
    private boolean finished;

    public Stampedes(Cluster cluster) {
        dice = cluster.world().newDice();
        map = "totals-" + dice.nextInt(1000);
        callers = Stream.generate(() -> cluster.connect("merger", null))
                .limit(dice.between(1, 4))
                .toList();
        largestCount = dice.oneOf(255, 255, 30_000, Integer.MAX_VALUE);
        arrays = dice.chance(0.6) ? new RandomArrays(dice, dice.oneOf(2, 70, 200, 1030)) : null;
        prepare();
    }

    private void prepare() {
        ModelRequest first = switch (dice.nextInt(8)) {
            case 0 ->
                request(
                        "put",
                        arrays != null
                                ? arrays.dense()
                                : filled(LENGTH, Long.MAX_VALUE - dice.nextLong(6L * largestCount)));
            case 1 ->
                request("put", arrays != null ? NdArray.of(new int[1]) : filled(dice.oneOf(LENGTH, LENGTH + 1), -5));
            case 2, 3 -> ModelRequest.of("map", map, "remove", "sums");
            default -> ModelRequest.of("map", map, "get", "sums");
        };
        callers.getFirst().call(first).then(_ -> stampede());
    }

    private void stampede() {
        unanswered = dice.between(3, 7);
        String op = arrays != null ? arrays.op() : dice.chance(0.8) ? "sum" : dice.pick(List.of("min", "max"));
        boolean together = dice.chance(0.2);
        for (int i = unanswered; i > 0; i--) {
            Object operand = arrays != null ? arrays.operand() : histogram();
            ModelRequest merge = together
                    ? ModelRequest.of(
                            "map",
                            map,
                            "merge-all",
                            Map.of("sums", operand, "count-" + i % 2, i, "leaves", leaves(op, i - 1)),
                            op)
                    : ModelRequest.of("map", map, "merge", "sums", operand, op);
            dice.pick(callers).call(merge).then(_ -> {
                if (--unanswered == 0) {
                    check();
                }
            });
        }
    }

    /** A short vector beside a long one, such that the min or max of a stampede's is all zeros. */
    private static Vector leaves(String op, int place) {
        return filled(2, op.equals("max") ? -place : place);
    }

    private void check() {
        SimulatedClient reader = callers.getLast();
        reader.call(ModelRequest.lookAt("map", map)).then(_ -> {
            finished = finishing;
            if (!finished && dice.chance(0.2)) {
                allreduce();
            } else if (!finished) {
                reader.process().after(dice.spread(10 * MILLISECOND, 500 * MILLISECOND), this::prepare);
            }
        });
    }

    /** The limit ends the wait of the others if one party's call is lost for good. */
    private void allreduce() {
        String name = map + "-allreduce-" + ++allreduces;
        int parties = dice.between(3, 6);
        unanswered = parties;
        for (int party = 0; party < parties; party++) {
            Vector vector = spoiled(dice.longs(LENGTH / 4, -1L << 40, 1L << 40).toArray());
            dice.pick(callers)
                    .call(ModelRequest.of("allreduce", name, "reduce", parties, party, 0, "sum", vector)
                            .withWaitLimit(2000))
                    .then(_ -> {
                        if (--unanswered == 0) {
                            check();
                        }
                    });
        }
    }

    /** Now and then a contribution has another length, or an element of which two may overflow. */
    private static Vector spoiled(long[] elements) {
        int fault = Math.floorMod(elements[0], 16);
        if (fault >= 8) {
            elements[1] <<= 23;
        }
        return Vector.of(fault == 0 ? Arrays.copyOf(elements, elements.length + 1) : elements);
    }

    private Vector histogram() {
        long least = dice.chance(0.1) ? -largestCount : 0;
        long bound = dice.chance(0.8) ? largestCount : 255;
        return Vector.of(LongStream.generate(() -> dice.nextLong(least, bound + 1))
                .limit(dice.chance(0.03) ? LENGTH + 1 : LENGTH)
                .toArray());
    }

    private ModelRequest request(String method, Object vector) {
        return ModelRequest.of("map", map, method, "sums", vector);
    }

    private static Vector filled(int length, long value) {
        return Vector.of(LongStream.generate(() -> value).limit(length).toArray());
    }

    @Override
    public void finish() {
        finishing = true;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }
}
