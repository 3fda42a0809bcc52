package io.muster.client;

import io.muster.client.SharedMap.Merge;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Request.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
    private static final String TYPE = "allreduce";

    private final int parties;
    private final Merge how;

    Allreduce(Caller caller, String name, int parties, Merge how) {
        super(caller, TYPE, name);
        this.parties = parties;
        this.how = how;
    }

    /** Contributes, and waits for the round's total. The contribution stays even if the caller stops waiting. */
    public long[] reduce(int party, long round, long[] vector) {
        return block(() -> lending().reduceAsync(party, round, vector));
    }

    public CompletableFuture<long[]> reduceAsync(int party, long round, long[] vector) {
        return give(Kind.WAIT, long[].class::cast, "reduce", party, round, how.wireName, vector);
    }

    public double[] reduce(int party, long round, double[] vector) {
        return block(() -> lending().reduceAsync(party, round, vector));
    }

    public CompletableFuture<double[]> reduceAsync(int party, long round, double[] vector) {
        return give(Kind.WAIT, double[].class::cast, "reduce", party, round, how.wireName, vector);
    }

    /** Takes any number or array that a map can merge. The total of sparse vectors is dense. */
    public Object reduce(int party, long round, Object vector) {
        return block(() -> lending().reduceAsync(party, round, vector));
    }

    public CompletableFuture<Object> reduceAsync(int party, long round, Object vector) {
        return give(Kind.WAIT, Decoding::anything, "reduce", party, round, how.wireName, vector);
    }

    /** Contributes without waiting. */
    public void contribute(int party, long round, Object vector) {
        block(() -> lending().contributeAsync(party, round, vector));
    }

    public CompletableFuture<Void> contributeAsync(int party, long round, Object vector) {
        return give(Kind.CHANGE, Decoding::nothing, "contribute", party, round, how.wireName, vector);
    }

    /** Gives any value, and returns the values of all the parties in their order, once all have. */
    public List<Object> allgather(int party, long round, @Nullable Object value) {
        return block(() -> lending().allgatherAsync(party, round, value));
    }

    public CompletableFuture<List<Object>> allgatherAsync(int party, long round, @Nullable Object value) {
        return give(Kind.WAIT, Decoding::list, "allgather", party, round, value);
    }

    /** Returns the root's value once all the parties have come. Only the root's is sent. */
    public Object broadcast(int party, long round, int root, @Nullable Object value) {
        return block(() -> lending().broadcastAsync(party, round, root, value));
    }

    public CompletableFuture<Object> broadcastAsync(int party, long round, int root, @Nullable Object value) {
        return party == root
                ? give(Kind.WAIT, Decoding::anything, "broadcast", party, round, root, value)
                : give(Kind.WAIT, Decoding::anything, "broadcast", party, round, root);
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

    /** A contribution that cannot be encoded is refused by the object, or the other parties would wait for it for ever. */
    private <T> CompletableFuture<T> give(
            Kind kind, Function<Object, T> convert, String method, int party, long round, @Nullable Object... rest) {
        @Nullable Object[] arguments = Arrays.copyOf(new Object[] {parties, party, round}, 3 + rest.length);
        System.arraycopy(rest, 0, arguments, 3, rest.length);
        Request<T> request = caller.request(kind, convert, TYPE, name(), method, arguments);
        RuntimeException failure = request.encodingFailure();
        return failure == null
                ? caller.submit(request)
                : change(convert, "fail", parties, party, round, failure.getMessage());
    }

    /** A caller that blocks cannot change its arrays meanwhile. */
    private Allreduce lending() {
        return new Allreduce(caller.lending(), name(), parties, how);
    }
}
