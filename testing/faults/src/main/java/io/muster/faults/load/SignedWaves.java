package io.muster.faults.load;

import io.muster.client.Muster;
import io.muster.faults.record.Recorder;
import io.muster.faults.record.RecordingCaller;
import io.muster.simulation.kernel.Dice;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Waves of callers that add up doubles or signed longs at once, by merges or by an allreduce. Such sums do not only rise,
 * so the record's rules cannot judge them. Each total is compared with exact arithmetic instead, to the last bit.
 */
public final class SignedWaves extends Waves {
    private static final int CALLERS = 24;
    private static final int LENGTH = 512;
    private static final long PAUSE_NANOS = 50_000_000;

    private final List<RecordingCaller> callers;
    private final List<Terms> kinds;

    /** A vector for each caller, and their sum. */
    private record Terms(List<?> vectors, Object total) {}

    public SignedWaves(Recorder recorder, Dice dice) {
        super(PAUSE_NANOS);
        callers = Callers.connect(CALLERS, number -> recorder.caller("signed-" + number));
        kinds = List.of(doubles(dice), longs(dice));
        start();
    }

    @Override
    void play(int wave) {
        Terms terms = kinds.get(wave % kinds.size());
        String map = "signed-" + wave % 7;
        String key = "round-" + wave;
        callAll(i -> client(i).callAsync("map", map, "merge", key, terms.vectors.get(i)));
        check(wave, "merged", client(0).readAsync("map", map, "get", key).join(), terms);
        client(0).callAsync("map", map, "remove", key).join();
        callAll(i -> client(i)
                        .awaitAsync("allreduce", "signed", "reduce", CALLERS, i, wave, "sum", terms.vectors.get(i)))
                .forEach(total -> check(wave, "reduced", total.join(), terms));
    }

    private Muster client(int number) {
        return callers.get(number).muster();
    }

    private static List<CompletableFuture<?>> callAll(IntFunction<CompletableFuture<?>> call) {
        List<CompletableFuture<?>> calls =
                IntStream.range(0, CALLERS).mapToObj(call).toList();
        calls.forEach(CompletableFuture::join);
        return calls;
    }

    private void check(int wave, String how, @Nullable Object total, Terms terms) {
        if (!Objects.deepEquals(total, terms.total)) {
            reportWrong("round " + wave + " has a wrong total of what was " + how);
        }
    }

    private static Terms doubles(Dice dice) {
        List<double[]> vectors = Stream.generate(() -> dice.doubles(LENGTH, -1, 1)
                        .map(value -> Math.scalb(value, dice.nextInt(-30, 30)))
                        .toArray())
                .limit(CALLERS)
                .toList();
        double[] total = IntStream.range(0, LENGTH)
                .mapToDouble(i -> vectors.stream()
                        .map(vector -> new BigDecimal(vector[i]))
                        .reduce(BigDecimal.ZERO, BigDecimal::add)
                        .doubleValue())
                .toArray();
        return new Terms(vectors, total);
    }

    private static Terms longs(Dice dice) {
        List<long[]> vectors = Stream.generate(
                        () -> dice.longs(LENGTH, -1L << 40, 1L << 40).toArray())
                .limit(CALLERS)
                .toList();
        long[] total = IntStream.range(0, LENGTH)
                .mapToLong(i -> vectors.stream().mapToLong(vector -> vector[i]).sum())
                .toArray();
        return new Terms(vectors, total);
    }
}
