package io.muster.node.replica;

import io.muster.state.core.Replies;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A primary's answers. After an exception in an object's code they wait until most voters are known to have had it too, so
 * that no caller hears what only this replica did. If it is outvoted they are never sent, and the next primary answers.
 */
final class VouchedReplies implements Replies.InRanges {
    private record Held(long faults, Runnable send) {}

    private final Replies outlet;
    private final ReplicaView group;
    private final DigestAudit audit;
    private final Queue<Held> held = new ArrayDeque<>(0);

    VouchedReplies(Replies outlet, ReplicaView group, DigestAudit audit) {
        this.outlet = outlet;
        this.group = group;
        this.audit = audit;
    }

    void releaseVouched() {
        while (!held.isEmpty() && audit.vouchesFor(held.element().faults)) {
            held.remove().send.run();
        }
    }

    @Override
    public void send(int origin, long tag, int count, byte[] result) {
        if (isOpen()) {
            outlet.send(origin, tag, count, result);
        } else {
            hold(() -> outlet.send(origin, tag, count, result));
        }
    }

    @Override
    public void send(int origin, long tag, int count, long first, long step) {
        if (isOpen()) {
            outlet.send(origin, tag, count, first, step);
        } else {
            hold(() -> outlet.send(origin, tag, count, first, step));
        }
    }

    @Override
    public void parked(int origin, long tag, int count) {
        if (isOpen()) {
            outlet.parked(origin, tag, count);
        } else {
            hold(() -> outlet.parked(origin, tag, count));
        }
    }

    @Override
    public void repeated(int origin, long tag) {
        if (isOpen()) {
            outlet.repeated(origin, tag);
        } else {
            hold(() -> outlet.repeated(origin, tag));
        }
    }

    @Override
    public void sendEras(int origin, long tag, int slot) {
        outlet.sendEras(origin, tag, slot);
    }

    @Override
    public void hurry() {
        outlet.hurry();
    }

    @Override
    public boolean putsOffRead(int origin, long tag) {
        return outlet.putsOffRead(origin, tag);
    }

    private boolean isOpen() {
        return held.isEmpty()
                && group.hasState()
                && audit.vouchesFor(group.lazyState().faults());
    }

    private void hold(Runnable send) {
        held.add(new Held(group.lazyState().faults(), send));
    }
}
