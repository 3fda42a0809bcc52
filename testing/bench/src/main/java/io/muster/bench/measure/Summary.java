package io.muster.bench.measure;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Named sums, timings in microseconds, and notes: all that the parts of a fleet add together. Not thread-safe. */
public final class Summary {
    private final Map<String, Long> sums = new HashMap<>();
    private final Map<String, Histogram> timings = new HashMap<>();
    private final List<String> notes = new ArrayList<>();

    /** Sums wrap around, as sums of hashes must. */
    public void add(String name, long amount) {
        sums.merge(name, amount, Long::sum);
    }

    public long sum(String name) {
        return sums.getOrDefault(name, 0L);
    }

    public Histogram timing(String name) {
        return timings.computeIfAbsent(name, _ -> new Histogram(LatencyMeter.DIGITS));
    }

    public double millisAt(String timing, double percentile) {
        return timing(timing).getValueAtPercentile(percentile) / 1e3;
    }

    public List<String> notes() {
        return notes;
    }

    /** As a value that the store can hold. */
    public Object toMessage() {
        Map<String, byte[]> encoded = new HashMap<>();
        timings.forEach((name, timing) -> {
            ByteBuffer buffer = ByteBuffer.allocate(timing.getNeededByteBufferCapacity());
            int length = timing.encodeIntoByteBuffer(buffer);
            encoded.put(name, Arrays.copyOf(buffer.array(), length));
        });
        return List.of(Map.copyOf(sums), encoded, List.copyOf(notes));
    }

    public void addMessage(Object message) {
        List<?> parts = (List<?>) message;
        ((Map<?, ?>) parts.get(0)).forEach((name, amount) -> add((String) name, (Long) amount));
        ((Map<?, ?>) parts.get(1))
                .forEach((name, bytes) ->
                        timing((String) name).add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap((byte[]) bytes), 0)));
        ((List<?>) parts.get(2)).forEach(note -> notes.add((String) note));
    }
}
