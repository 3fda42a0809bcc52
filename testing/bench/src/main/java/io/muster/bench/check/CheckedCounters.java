package io.muster.bench.check;

import io.muster.bench.store.StoreCaller;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Counters that only ever go up by one, with every answer checked in constant memory. Thread-safe.
 *
 * <p>An answer must lie between the highest value seen before its call was sent and the number of adds sent so far.
 * The hashes of all values handed out are summed, and must come to the sum for 1 to each counter's final value: so
 * none was repeated or skipped, whichever load machine got it.
 */
public final class CheckedCounters implements WriteTally {
    private static final int RECENT_BITS = 20;
    private static final int VALUE_BITS = 38;

    private final String prefix;
    private final boolean soleWriter;
    private final Findings findings;

    /** For each counter, side by side: the adds sent, and the highest value seen. */
    private final AtomicLongArray words;

    /** Names a repeated value at once, even when unknown outcomes have spoiled the sum of hashes. */
    private final AtomicLongArray recent = new AtomicLongArray(1 << RECENT_BITS);

    /** Counter 0 is too hot for one word. Its word in {@link #words} is an earlier reading of this. */
    private final LongAdder sentToHottest = new LongAdder();

    private final LongAdder acknowledged = new LongAdder();
    private final LongAdder handedOut = new LongAdder();

    /** A sole writer knows of every add, so it can also tell when an answer is too high. */
    public CheckedCounters(String prefix, int count, boolean soleWriter, Findings findings) {
        this.prefix = prefix;
        this.soleWriter = soleWriter;
        this.findings = findings;
        words = new AtomicLongArray(2 * count);
    }

    public void increment(StoreCaller caller, int counter, Completion completion) {
        long floor = noteSending(counter);
        checkIncrement(caller.increment(name(counter)), counter, floor, completion);
    }

    /** Claims an index, which must be at least {@code from} and below {@code to}. */
    public void claim(StoreCaller caller, int counter, long from, long to, Completion completion) {
        long floor = noteSending(counter);
        CompletableFuture<Long> value = caller.claim(name(counter)).thenApply(index -> {
            if (index < from || index >= to) {
                findings.violation("index " + index + " is outside its round's " + from + " to " + (to - 1));
            }
            return index + 1;
        });
        checkIncrement(value, counter, floor, completion);
    }

    @Override
    public void read(StoreCaller caller, int counter, Completion completion) {
        long floor = highest(counter);
        caller.get(name(counter)).whenComplete((value, failure) -> {
            if (failure == null) {
                observe(counter, floor, value);
            }
            completion.completed(Long.BYTES, failure);
        });
    }

    private long noteSending(int counter) {
        if (counter == 0) {
            sentToHottest.increment();
        } else {
            words.getAndIncrement(2 * counter);
        }
        return highest(counter);
    }

    private void checkIncrement(CompletableFuture<Long> call, int counter, long floor, Completion completion) {
        call.whenComplete((value, failure) -> {
            if (failure == null) {
                observe(counter, floor + 1, value);
                long id = id(counter, value);
                long hash = Digest.weight(id);
                if (recent.getAndSet((int) (hash >>> -RECENT_BITS), id) == id) {
                    findings.violation(name(counter) + " handed out " + value + " twice");
                }
                handedOut.add(hash);
                acknowledged.increment();
            }
            completion.completed(Long.BYTES, failure);
        });
    }

    private void observe(int counter, long least, long value) {
        if (value < least) {
            findings.violation(name(counter) + " answered " + value + ", but earlier answers require " + least);
        } else if (value >>> VALUE_BITS != 0
                || (soleWriter && value > words.get(2 * counter) && value > sent(counter))) {
            findings.violation(name(counter) + " answered " + value + " after only " + sent(counter) + " adds");
        } else if (value > highest(counter)) {
            words.accumulateAndGet(2 * counter + 1, value, Math::max);
        }
    }

    private long sent(int counter) {
        return counter == 0 ? words.accumulateAndGet(0, sentToHottest.sum(), Math::max) : words.get(2 * counter);
    }

    private long highest(int counter) {
        return words.get(2 * counter + 1);
    }

    private static long id(int counter, long value) {
        return (long) counter << VALUE_BITS | value;
    }

    @Override
    public String name(int counter) {
        return prefix + counter;
    }

    @Override
    public int size() {
        return words.length() / 2;
    }

    @Override
    public boolean wasWritten(int counter) {
        return sent(counter) > 0;
    }

    @Override
    public Balance balance(int[] audited) {
        return new Balance(
                IntStream.range(0, size()).mapToLong(this::sent).sum(),
                acknowledged.sum(),
                handedOut.sum(),
                IntStream.of(audited).mapToLong(this::highest).sum(),
                IntStream.of(audited).mapToLong(this::hashOfAllValues).sum());
    }

    private long hashOfAllValues(int counter) {
        return LongStream.rangeClosed(1, highest(counter))
                .map(value -> Digest.weight(id(counter, value)))
                .sum();
    }
}
