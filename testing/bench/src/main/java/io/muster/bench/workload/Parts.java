package io.muster.bench.workload;

import io.muster.bench.measure.Summary;
import io.muster.bench.options.BenchOptions;
import io.muster.bench.store.FleetException;
import io.muster.bench.store.StoreCaller;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The processes that share a run, called parts. They talk only through the store, and compare no clocks. Part 0 leads.
 * A fleet of one makes no calls.
 */
public final class Parts {
    private final StoreCaller caller;
    private final int part;
    private final int parts;
    private final long seed;
    private final Duration patience;

    /** Takes the leader's seed, and refuses to go on if any part was started differently. */
    Parts(StoreCaller caller, BenchOptions options) {
        this.caller = caller;
        patience = options.lifetime();
        part = options.part();
        parts = options.parts();
        if (isAlone()) {
            seed = options.seed();
            return;
        }
        if (caller.increment("fleet/joined/" + part).join() > 1) {
            throw new FleetException("part " + part + " has already joined this run: use a new --run name");
        }
        List<Object> plans = exchange("plan", List.of(options.shape(), options.seed()));
        for (Object plan : plans) {
            Object shape = ((List<?>) plan).get(0);
            if (!shape.equals(options.shape())) {
                leave();
                throw new FleetException("this part runs " + options.shape() + ", but another runs " + shape);
            }
        }
        seed = (Long) ((List<?>) plans.getFirst()).get(1);
    }

    public long seed() {
        return seed;
    }

    boolean isAlone() {
        return parts == 1;
    }

    boolean leads() {
        return part == 0;
    }

    /** Which of the numbers below the total are this part's. */
    IntStream share(int total) {
        return IntStream.range((int) ((long) total * part / parts), (int) ((long) total * (part + 1) / parts));
    }

    /** The connection for calls that are not timed. */
    StoreCaller caller() {
        return caller;
    }

    /** Waits until every part has come this far. */
    public void meet() {
        meetAt("step").join();
    }

    CompletableFuture<?> meetAt(String barrier) {
        return isAlone() ? CompletableFuture.completedFuture(null) : caller.await("fleet/" + barrier, parts, patience);
    }

    /** The last step: gives every part the sum of all summaries. */
    public Summary combine(Summary own) {
        if (isAlone()) {
            return own;
        }
        Summary all = new Summary();
        exchange("summary", own.toMessage()).forEach(all::addMessage);
        leave();
        return all;
    }

    /** The leader drops the namespace straight after this, which may overtake another part's release. */
    private void leave() {
        caller.await("fleet/leave", parts, patience).exceptionally(_ -> 0L).join();
    }

    /** Leaves bytes for one other part. Each pair of parts may do this once. */
    void send(int other, List<byte[]> chunks) {
        String parcel = parcel(part, other);
        for (int i = 0; i < chunks.size(); i++) {
            caller.post(parcel + "/" + i, chunks.get(i)).join();
        }
        caller.post(parcel, (long) chunks.size()).join();
    }

    List<byte[]> receive(int other) {
        String parcel = parcel(other, part);
        return LongStream.range(0, (Long) caller.awaitPost(parcel).join())
                .mapToObj(i -> (byte[]) caller.awaitPost(parcel + "/" + i).join())
                .toList();
    }

    private static String parcel(int from, int to) {
        return "fleet/parcel/" + from + "/" + to;
    }

    /** Gives every part the messages of all, in order. */
    List<Object> exchange(String topic, Object message) {
        if (isAlone()) {
            return List.of(message);
        }
        caller.post("fleet/" + topic + "/" + part, message).join();
        List<CompletableFuture<Object>> messages = IntStream.range(0, parts)
                .mapToObj(other -> caller.awaitPost("fleet/" + topic + "/" + other))
                .toList();
        return messages.stream().map(CompletableFuture::join).toList();
    }
}
