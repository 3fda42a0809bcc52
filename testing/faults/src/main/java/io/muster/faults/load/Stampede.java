package io.muster.faults.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.muster.faults.record.Recorder;
import io.muster.faults.record.RecordingCaller;
import io.muster.protocol.Status;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.Shape;
import io.muster.simulation.model.Vector;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Waves of callers that all merge into a fresh key at once, so that they are combined. No two have the same vector.
 * Every third key has room for only some of them before it overflows, so that combined calls are refused.
 * A wave is wrong unless all that fitted were merged, and the rest were told of the overflow.
 */
public final class Stampede extends Waves {
    /** Packed, a vector this long is large enough to be combined. */
    static final int LENGTH = 1024;

    private static final int CALLERS = 48;
    private static final int MAPS = 8;
    private static final long PAUSE_NANOS = 20_000_000;

    private final Dice dice;
    private final RecordingCaller reader;
    private final List<RecordingCaller> callers;
    private final List<Vector> vectors;

    public Stampede(Recorder recorder, Dice dice) {
        super(PAUSE_NANOS);
        this.dice = dice;
        reader = recorder.caller("stampede-reader");
        // As probes they may be refused. Each wave's check is stricter than the one that they skip.
        callers = Callers.connect(CALLERS, number -> recorder.caller("stampede-" + number, true, client -> client));
        vectors = Stream.generate(() -> vector(1)).limit(CALLERS).toList();
        start();
    }

    @Override
    void play(int wave) {
        String map = "stampede-" + wave % MAPS;
        String key = "wave-" + wave;
        long room = wave % 3 == 0 ? dice.between(1, CALLERS - 1) : CALLERS;
        if (room < CALLERS) {
            reader.call(Shape.merge(map, key, vector(Long.MAX_VALUE - room)));
        }
        List<CompletableFuture<Exchange>> merges = IntStream.range(0, CALLERS)
                .mapToObj(i -> callers.get(i).send(Shape.merge(map, key, vectors.get(i))))
                .toList();
        dice.pick(merges).join();
        reader.call(Shape.total(map, key));
        Map<Status, Long> outcomes = merges.stream()
                .collect(groupingBy(merge -> merge.join().result().status(), counting()));
        if (outcomes.getOrDefault(Status.OK, 0L) != room
                || outcomes.getOrDefault(Status.OVERFLOW, 0L) != CALLERS - room) {
            reportWrong(key + " had room for " + room + ": " + outcomes);
        }
        reader.call(Shape.total(map, key));
    }

    /** Of several packed widths. */
    private Vector vector(long first) {
        long[] elements = dice.longs(LENGTH, 0, 1L << dice.oneOf(8, 8, 15, 31)).toArray();
        elements[0] = first;
        return Vector.of(elements);
    }
}
