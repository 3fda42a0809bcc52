package io.muster.node.entry;

import io.muster.node.wire.PileVerdict;
import io.muster.protocol.Status;
import io.muster.state.core.Replies;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Holds the answers of calls that another thread applies, until the node thread sends them on. One entry can pass all of a queue's
 * items to waiters, each as a copy. So past a bound, a long result's relay is told to ask again, as the outlet would tell it.
 */
final class LateReplies implements Replies.InRanges {
    private static final long MOST_READ_BYTES = 8 << 20;
    private static final int LONG_RESULT_BYTES = 256;
    private static final long MOST_READING_NANOS = 50_000_000;
    private static final byte[] CONGESTED = Status.LATER.result("too many results are on their way");

    private final Replies outlet;
    private final List<Runnable> held = new ArrayList<>();
    private final LongSupplier nanoClock;
    private final long mostBytes;

    /** Many calls may share one. */
    private final Set<byte[]> longResults = Collections.newSetFromMap(new IdentityHashMap<>());

    private long heldBytes;
    private boolean hasRead;
    private long firstReadAt;
    private boolean released;

    LateReplies(Replies outlet, long mostBytes, LongSupplier nanoClock) {
        this.mostBytes = mostBytes;
        this.nanoClock = nanoClock;
        this.outlet = outlet;
    }

    /** Later answers, which deployed code gives on the node thread, go straight on. */
    synchronized void release() {
        released = true;
        held.forEach(Runnable::run);
        held.clear();
        longResults.clear();
    }

    @Override
    public synchronized void send(int origin, long tag, int count, byte[] result) {
        if (result.length < LONG_RESULT_BYTES || PileVerdict.isAddress(origin)) {
            heldBytes += result.length;
        } else if (!released && !longResults.contains(result)) {
            if (heldBytes > mostBytes) {
                hold(() -> outlet.send(origin, tag, count, CONGESTED));
                return;
            }
            longResults.add(result);
            heldBytes += result.length;
        }
        hold(() -> outlet.send(origin, tag, count, result));
    }

    @Override
    public void send(int origin, long tag, int count, long first, long step) {
        hold(() -> outlet.send(origin, tag, count, first, step));
    }

    @Override
    public void sendEras(int origin, long tag, int slot) {
        hold(() -> outlet.sendEras(origin, tag, slot));
    }

    @Override
    public void parked(int origin, long tag, int count) {
        hold(() -> outlet.parked(origin, tag, count));
    }

    @Override
    public void repeated(int origin, long tag) {
        hold(() -> outlet.repeated(origin, tag));
    }

    @Override
    public synchronized boolean putsOffRead(int origin, long tag) {
        long now = nanoClock.getAsLong();
        firstReadAt = hasRead ? firstReadAt : now;
        hasRead = true;
        boolean swamped = heldBytes > MOST_READ_BYTES || now - firstReadAt > MOST_READING_NANOS;
        if (swamped) {
            send(origin, tag, CONGESTED);
        }
        return swamped;
    }

    private synchronized void hold(Runnable answer) {
        if (released) {
            answer.run();
        } else {
            held.add(answer);
        }
    }
}
