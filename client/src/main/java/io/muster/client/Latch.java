package io.muster.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A shared countdown latch. It is closed until its count has been set and has reached 0. */
public final class Latch extends SharedObject {
    Latch(Caller caller, String name) {
        super(caller, "latch", name);
    }

    /** Sets the count unless it has been set before, and says whether this call did. */
    public boolean init(long count) {
        return block(() -> initAsync(count));
    }

    public CompletableFuture<Boolean> initAsync(long count) {
        return change(Boolean.class::cast, "init", count);
    }

    /** Lowers the count by one and returns what is left. */
    public long countDown() {
        return block(() -> countDownAsync());
    }

    public CompletableFuture<Long> countDownAsync() {
        return change(Long.class::cast, "count-down");
    }

    /** Lowers the count, only the first time for each party, and returns what is left. */
    public long countDown(String party) {
        return block(() -> countDownAsync(party));
    }

    public CompletableFuture<Long> countDownAsync(String party) {
        return change(Long.class::cast, "count-down", party);
    }

    /** Returns the count that is left. */
    public long getCount() {
        return block(() -> getCountAsync());
    }

    public CompletableFuture<Long> getCountAsync() {
        return read(Long.class::cast, "count");
    }

    /** Waits until the latch is open. */
    public void await() {
        block(() -> awaitAsync());
    }

    public CompletableFuture<Void> awaitAsync() {
        return waitFor(Decoding::nothing, "await");
    }

    /** Waits up to {@code limit}, and says whether the latch opened. */
    public boolean await(Duration limit) {
        return block(() -> awaitAsync(limit));
    }

    public CompletableFuture<Boolean> awaitAsync(Duration limit) {
        return waitUpTo(limit, opened -> true, () -> false, "await");
    }
}
