package io.muster.client;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A shared cyclic barrier. Every {@code await} returns the round in which it was released, from 0. After a missed
 * deadline or an interrupt the arrival still counts. A party with a name or a number can then await again, but a client
 * without a name refuses further anonymous waits here. A round's first arrival fixes its number of parties, so a fleet that
 * changes takes a new handle for each round.
 */
public final class Barrier extends SharedObject {
    private final int parties;

    Barrier(Caller caller, String name, int parties) {
        super(caller, "barrier", name);
        this.parties = parties;
    }

    private Barrier withDeadline(Duration deadline) {
        return new Barrier(caller.withDeadline(deadline), name(), parties);
    }

    /** Arrives anonymously and waits for the other parties. */
    public long await() {
        return block(() -> awaitAsync());
    }

    public CompletableFuture<Long> awaitAsync() {
        return waitFor(Long.class::cast, "await", parties);
    }

    /** Arrives anonymously, and withdraws after {@code limit} with a {@link DidNotHappenException} of {@code Status.WAIT_LIMIT}. */
    public long await(Duration limit) {
        return block(() -> awaitAsync(limit));
    }

    public CompletableFuture<Long> awaitAsync(Duration limit) {
        return waitUpTo(limit, Long.class::cast, null, "await", parties);
    }

    /** Arrives as a named party, which counts once in {@code round} however often it arrives, and waits. */
    public long await(String party, long round) {
        return block(() -> awaitAsync(party, round));
    }

    public CompletableFuture<Long> awaitAsync(String party, long round) {
        return waitFor(Long.class::cast, "await", parties, party, round);
    }

    /** Arrives as a party numbered from 0, so that {@link #status()} can list the missing ones, and waits. */
    public long await(int party, long round) {
        return block(() -> awaitAsync(party, round));
    }

    public CompletableFuture<Long> awaitAsync(int party, long round) {
        return waitFor(Long.class::cast, "await", parties, party, round);
    }

    /** Arrives as a named party. Its arrival is never withdrawn, so {@code deadline} only ends this caller's waiting. */
    public long await(String party, long round, Duration deadline) {
        return block(() -> awaitAsync(party, round, deadline));
    }

    public CompletableFuture<Long> awaitAsync(String party, long round, Duration deadline) {
        return withDeadline(deadline).awaitAsync(party, round);
    }

    /** Arrives as a numbered party. Its arrival is never withdrawn, so {@code deadline} only ends this caller's waiting. */
    public long await(int party, long round, Duration deadline) {
        return block(() -> awaitAsync(party, round, deadline));
    }

    public CompletableFuture<Long> awaitAsync(int party, long round, Duration deadline) {
        return withDeadline(deadline).awaitAsync(party, round);
    }

    /** Arrives anonymously without waiting, and returns the round in which that counted. */
    public long arrive() {
        return block(() -> arriveAsync());
    }

    public CompletableFuture<Long> arriveAsync() {
        return change(Long.class::cast, "arrive", parties);
    }

    /** Arrives as a named party without waiting, and returns {@code round}. */
    public long arrive(String party, long round) {
        return block(() -> arriveAsync(party, round));
    }

    public CompletableFuture<Long> arriveAsync(String party, long round) {
        return change(Long.class::cast, "arrive", parties, party, round);
    }

    /** Arrives as a party numbered from 0 without waiting, and returns {@code round}. */
    public long arrive(int party, long round) {
        return block(() -> arriveAsync(party, round));
    }

    public CompletableFuture<Long> arriveAsync(int party, long round) {
        return change(Long.class::cast, "arrive", parties, party, round);
    }

    /** Waits, without arriving, until {@code round} has opened, and returns it. */
    public long awaitRound(long round) {
        return block(() -> awaitRoundAsync(round));
    }

    public CompletableFuture<Long> awaitRoundAsync(long round) {
        return waitFor(Long.class::cast, "await-round", round);
    }

    /** Returns {@code round}, {@code parties}, {@code waiting}, {@code arrived} and {@code missing}. */
    public Map<String, Object> status() {
        return block(() -> statusAsync());
    }

    public CompletableFuture<Map<String, Object>> statusAsync() {
        return read(Decoding::map, "status");
    }

    /** Wakes every waiter with {@code Status.ABORTED}, and returns how many there were. */
    public long abort() {
        return block(() -> abortAsync());
    }

    public CompletableFuture<Long> abortAsync() {
        return change(Long.class::cast, "abort");
    }

    /** Aborts, and tells the waiters why. */
    public long abort(String reason) {
        return block(() -> abortAsync(reason));
    }

    public CompletableFuture<Long> abortAsync(String reason) {
        return change(Long.class::cast, "abort", reason);
    }
}
