package io.muster.client;

import io.muster.client.SharedMap.Merge;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A barrier that carries data. Each party, numbered from 0, contributes a vector to a round, and gets the round's total
 * once all have. The total does not depend on the order of arrival, and the latest totals are kept. A party counts
 * once, however often it is run again: a repeat that differs is FAILED. Parties that disagree on a round all get ABORTED.
 *
 * <pre>{@code
 * double[] sum = muster.allreduce("gradient", workers).reduce(rank, round, gradient);
 * }</pre>
 */
public final class Allreduce extends SharedObject {
    private final int parties;
    private final Merge how;

    Allreduce(Caller caller, String name, int parties, Merge how) {
        super(caller, "allreduce", name);
        this.parties = parties;
        this.how = how;
    }

    /** Contributes, and waits for the round's total. The contribution stays even if the caller stops waiting. */
    public long[] reduce(int party, long round, long[] vector) {
        return block(() -> lending().reduceAsync(party, round, vector));
    }

    public CompletableFuture<long[]> reduceAsync(int party, long round, long[] vector) {
        return waitFor(long[].class::cast, "reduce", parties, party, round, how.wireName, vector);
    }

    public double[] reduce(int party, long round, double[] vector) {
        return block(() -> lending().reduceAsync(party, round, vector));
    }

    public CompletableFuture<double[]> reduceAsync(int party, long round, double[] vector) {
        return waitFor(double[].class::cast, "reduce", parties, party, round, how.wireName, vector);
    }

    /** Takes any number or array that a map can merge. The total of sparse vectors is dense. */
    public Object reduce(int party, long round, Object vector) {
        return block(() -> lending().reduceAsync(party, round, vector));
    }

    public CompletableFuture<Object> reduceAsync(int party, long round, Object vector) {
        return waitFor(Decoding::anything, "reduce", parties, party, round, how.wireName, vector);
    }

    /** Contributes without waiting. */
    public void contribute(int party, long round, Object vector) {
        block(() -> lending().contributeAsync(party, round, vector));
    }

    public CompletableFuture<Void> contributeAsync(int party, long round, Object vector) {
        return change(Decoding::nothing, "contribute", parties, party, round, how.wireName, vector);
    }

    /** Gives any value, and returns the values of all the parties in their order, once all have. */
    public List<Object> allgather(int party, long round, @Nullable Object value) {
        return block(() -> lending().allgatherAsync(party, round, value));
    }

    public CompletableFuture<List<Object>> allgatherAsync(int party, long round, @Nullable Object value) {
        return waitFor(Decoding::list, "allgather", parties, party, round, value);
    }

    /** Returns the root's value once all the parties have come. Only the root's is sent. */
    public Object broadcast(int party, long round, int root, @Nullable Object value) {
        return block(() -> lending().broadcastAsync(party, round, root, value));
    }

    public CompletableFuture<Object> broadcastAsync(int party, long round, int root, @Nullable Object value) {
        return party == root
                ? waitFor(Decoding::anything, "broadcast", parties, party, round, root, value)
                : waitFor(Decoding::anything, "broadcast", parties, party, round, root);
    }

    /** Keeps the result of every round from this one on, for reruns, and forgets earlier ones. It only rises. */
    public void keepFrom(long round) {
        block(() -> keepFromAsync(round));
    }

    public CompletableFuture<Void> keepFromAsync(long round) {
        return change(Decoding::nothing, "keep-from", round);
    }

    /** Waits for a round's total, without contributing. It fails if the total is no longer kept. */
    public Object total(long round) {
        return block(() -> totalAsync(round));
    }

    public CompletableFuture<Object> totalAsync(long round) {
        return waitFor(Decoding::anything, "total", round);
    }

    /** Returns {@code round}, {@code parties}, {@code waiting} and {@code missing} for the first unfinished round. */
    public Map<String, Object> status() {
        return block(this::statusAsync);
    }

    public CompletableFuture<Map<String, Object>> statusAsync() {
        return read(Decoding::map, "status");
    }

    /** Fails every unfinished round, and every later one. Returns how many calls were waiting. */
    public long abort(String reason) {
        return block(() -> abortAsync(reason));
    }

    public CompletableFuture<Long> abortAsync(String reason) {
        return change(Long.class::cast, "abort", reason);
    }

    /** A caller that blocks cannot change its arrays meanwhile. */
    private Allreduce lending() {
        return new Allreduce(caller.lending(), name(), parties, how);
    }
}
