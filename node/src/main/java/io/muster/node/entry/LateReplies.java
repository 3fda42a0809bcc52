package io.muster.node.entry;

import io.muster.protocol.Status;
import io.muster.state.core.Replies;
import java.util.ArrayList;
import java.util.List;

/** Holds the answers of calls that another thread applies, until the node thread sends them on. */
final class LateReplies implements Replies {
    private static final long MOST_READ_BYTES = 8 << 20;
    private static final byte[] CONGESTED = Status.LATER.result("too many results are on their way");

    private final Replies outlet;
    private final List<Runnable> held = new ArrayList<>();
    private long heldBytes;
    private boolean released;

    LateReplies(Replies outlet) {
        this.outlet = outlet;
    }

    /** Later answers, which deployed code gives on the node thread, go straight on. */
    synchronized void release() {
        released = true;
        held.forEach(Runnable::run);
        held.clear();
    }

    @Override
    public synchronized void send(int origin, long tag, byte[] result) {
        heldBytes += result.length;
        hold(() -> outlet.send(origin, tag, result));
    }

    @Override
    public void send(int origin, long tag, long value) {
        hold(() -> outlet.send(origin, tag, value));
    }

    @Override
    public void parked(int origin, long tag) {
        hold(() -> outlet.parked(origin, tag));
    }

    @Override
    public void repeated(int origin, long tag) {
        hold(() -> outlet.repeated(origin, tag));
    }

    @Override
    public synchronized boolean putsOffRead(int origin, long tag) {
        boolean swamped = heldBytes > MOST_READ_BYTES;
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
