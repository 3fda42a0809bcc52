package io.muster.faults.load;

import io.muster.client.types.Guard;

final class CountingTurnstile implements Turnstile {
    private long count;

    @Override
    public long add() {
        return ++count;
    }

    /** It adds before it knows that it may, so an attempt that is not undone shows as a skipped number. */
    @Override
    public long take() {
        Guard.waitUntil(count++ % PERIOD == 0);
        return count;
    }

    @Override
    public long get() {
        return count;
    }
}
