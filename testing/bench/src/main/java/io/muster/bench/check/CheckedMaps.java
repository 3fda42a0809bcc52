package io.muster.bench.check;

import io.muster.bench.check.Digest.Sample;
import io.muster.bench.store.StoreCaller;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps of vectors that are only merged into and read, with every answer checked. Thread-safe.
 *
 * <p>Element 0 of every merge is 1, so a value tells how many merges it holds. That must lie between the most that
 * were known to be there when the read was sent and the number sent so far. A value that holds all that were sent must
 * have exactly their digest.
 */
public final class CheckedMaps implements WriteTally {
    private static final int LOCKS = 4096;

    // A cell's four words share a cache line.
    private static final int SENT = 0;
    private static final int ACKNOWLEDGED = 1;
    private static final int MOST_READ = 2;
    private static final int SENT_DIGEST = 3;
    private static final int WORDS = 4;

    private final String prefix;
    private final List<String> keys;
    private final Digest digest;
    private final boolean soleWriter;
    private final Findings findings;
    private final long[] words;
    private final long[] digestOfMostRead;
    private final Object[] locks =
            IntStream.range(0, LOCKS).mapToObj(_ -> new Object()).toArray();

    public CheckedMaps(String prefix, int maps, int keyCount, Digest digest, boolean soleWriter, Findings findings) {
        this.prefix = prefix;
        this.digest = digest;
        this.soleWriter = soleWriter;
        this.findings = findings;
        keys = IntStream.range(0, keyCount).mapToObj(key -> "k" + key).toList();
        words = new long[Math.multiplyExact(maps, keyCount * WORDS)];
        digestOfMostRead = new long[maps * keyCount];
    }

    public int cell(int map, int key) {
        return map * keys.size() + key;
    }

    public void merge(StoreCaller caller, int cell, Sample sample, Completion completion) {
        noteSending(cell, 1, sample);
        acknowledge(caller.merge(map(cell), key(cell), sample.values()), cell, 1, sample, completion);
    }

    /** Merges the sample into every key of a map with one call. */
    public void mergeAll(StoreCaller caller, int map, Sample sample, Completion completion) {
        int first = cell(map, 0);
        Map<String, long[]> entries = new HashMap<>();
        keys.forEach(key -> entries.put(key, sample.values()));
        noteSending(first, keys.size(), sample);
        acknowledge(caller.mergeAll(map(first), entries), first, keys.size(), sample, completion);
    }

    private void noteSending(int first, int count, Sample sample) {
        for (int cell = first; cell < first + count; cell++) {
            synchronized (lock(cell)) {
                words[cell * WORDS + SENT]++;
                words[cell * WORDS + SENT_DIGEST] += sample.digest();
            }
        }
    }

    private void acknowledge(CompletableFuture<?> call, int first, int count, Sample sample, Completion completion) {
        call.whenComplete((_, failure) -> {
            for (int cell = first; failure == null && cell < first + count; cell++) {
                synchronized (lock(cell)) {
                    words[cell * WORDS + ACKNOWLEDGED]++;
                }
            }
            completion.completed(count * sample.bytes(), failure);
        });
    }

    @Override
    public void read(StoreCaller caller, int cell, Completion completion) {
        long least = Math.max(word(cell, ACKNOWLEDGED), word(cell, MOST_READ));
        caller.read(map(cell), key(cell)).whenComplete((values, failure) -> {
            if (failure == null) {
                observe(cell, least, values);
            }
            completion.completed(values == null ? 0 : values.length * Long.BYTES, failure);
        });
    }

    private void observe(int cell, long least, long @Nullable [] values) {
        long merges = values == null || values.length == 0 ? 0 : values[0];
        long found = digest.of(values);
        synchronized (lock(cell)) {
            long sent = word(cell, SENT);
            if (merges < least) {
                findings.violation(name(cell) + " held " + merges + " merges, but earlier answers require " + least);
            } else if (soleWriter && merges > sent) {
                findings.violation(name(cell) + " held " + merges + " merges after only " + sent + " were sent");
            } else if (soleWriter && merges == sent && found != word(cell, SENT_DIGEST)) {
                findings.violation(name(cell) + " is not the sum of its " + sent + " merges");
            }
            if (merges >= word(cell, MOST_READ)) {
                words[cell * WORDS + MOST_READ] = merges;
                digestOfMostRead[cell] = found;
            }
        }
    }

    private long word(int cell, int which) {
        synchronized (lock(cell)) {
            return words[cell * WORDS + which];
        }
    }

    private Object lock(int cell) {
        return locks[cell % LOCKS];
    }

    private String map(int cell) {
        return prefix + cell / keys.size();
    }

    private String key(int cell) {
        return keys.get(cell % keys.size());
    }

    @Override
    public String name(int cell) {
        return map(cell) + "[" + key(cell) + "]";
    }

    @Override
    public int size() {
        return digestOfMostRead.length;
    }

    @Override
    public boolean wasWritten(int cell) {
        return word(cell, SENT) > 0;
    }

    @Override
    public Balance balance(int[] audited) {
        return new Balance(
                cells().mapToLong(cell -> word(cell, SENT)).sum(),
                cells().mapToLong(cell -> word(cell, ACKNOWLEDGED)).sum(),
                cells().mapToLong(cell -> Digest.weight(~cell) * word(cell, SENT_DIGEST))
                        .sum(),
                IntStream.of(audited).mapToLong(cell -> word(cell, MOST_READ)).sum(),
                IntStream.of(audited)
                        .mapToLong(cell -> Digest.weight(~cell) * digestOfMostRead[cell])
                        .sum());
    }

    private IntStream cells() {
        return IntStream.range(0, size());
    }
}
