package io.muster.client.engine.transport;

import static io.muster.client.engine.calls.Time.SECONDS;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.Time;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A direct connection to one primary, while there is one. Any trouble ends it, and its calls are sent again by way of home. */
final class Shortcut implements Channel.Keeper {
    private static final long FIRST_PAUSE = 4 * SECONDS;
    private static final int MOST_DOUBLINGS = 7;

    /** One that was in use for this long was no mistake. */
    private static final long PROVEN_AFTER = 60 * SECONDS;

    private final Calls calls;
    private final RandomGenerator random;
    private @Nullable Channel channel;

    /** The starts and ends of the ranges of slots for which the node takes calls here. */
    private int[] offer = {};

    private long usedAt;
    private long owedSince = Time.NEVER;
    private long closedUntil = Long.MIN_VALUE;
    private int setbacks;

    Shortcut(Calls calls, RandomGenerator random) {
        this.calls = calls;
        this.random = random;
    }

    boolean isOpen() {
        return channel != null;
    }

    boolean mayOpen(long now) {
        return channel == null && now >= closedUntil;
    }

    void open(Channel opened) {
        channel = opened;
        usedAt = opened.openedAt;

        opened.followEras();
        opened.sendEmpty(Frames.SHORTCUT);
    }

    /** Null unless a call for the slot may be sent here. */
    @Nullable
    Channel take(int slot, long now) {
        if (channel == null || channel.isCongested() || Routes.boundsUpTo(offer, slot) % 2 == 0) {
            return null;
        }
        usedAt = now;
        owedSince = Math.min(owedSince, now);
        return channel;
    }

    /** The first call since it was last heard. The clock runs on if its caller gives up, or short deadlines would hide a dead node. */
    long owedSince() {
        return owedSince;
    }

    void closeIfUnusedSince(long time, long now) {
        if (usedAt < time) {
            close(now);
        }
    }

    void close(long now) {
        if (channel == null) {
            return;
        }
        calls.sendAgainFrom(channel.address);
        setbacks = usedAt - channel.openedAt >= PROVEN_AFTER ? 0 : Math.min(setbacks + 1, MOST_DOUBLINGS);
        long pause = FIRST_PAUSE << setbacks;
        closedUntil = now + random.nextLong(pause / 2, pause);
        channel.close();
        channel = null;
        owedSince = Time.NEVER;
        offer = new int[0];
    }

    @Override
    public boolean awaits(Channel from, long requestId) {
        Call call = calls.awaiting(requestId);
        return call != null && from == channel && call.isOnShortcutTo(from.address);
    }

    @Override
    public void welcomed(Channel from, Welcome welcome, long now) {
        from.id = welcome.id();
        if (!from.accepts(welcome.clusterId())) {
            close(now);
        }
    }

    @Override
    public void offered(ByteReader ranges) {
        offer = new int[ranges.count()];
        Arrays.setAll(offer, unused -> ranges.natural());
    }

    @Override
    public void toldToMove(Channel from, long now) {
        close(now);
    }

    @Override
    public void refused(Channel from, Status status, String message, long now) {
        close(now);
    }

    @Override
    public void failed(Channel from, String reason, long now) {
        close(now);
    }

    @Override
    public void heard(Channel from, long now) {
        from.reputation.heard(now);
        owedSince = Time.NEVER;
    }
}
