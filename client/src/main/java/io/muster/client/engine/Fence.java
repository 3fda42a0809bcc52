package io.muster.client.engine;

import io.muster.client.engine.Call.Identity;
import io.muster.client.engine.Request.Kind;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a checkpoint safe at a place where other runs save none. It asks every group how many changes it has recorded since
 * the last one. If those are all this run's, it goes round again and has each refuse any more, so that neither a twin nor a
 * late copy can make a change that this run would make again afterwards. Asking comes first because a fence holds up other runs.
 * A node may lift a fence that has stood for long, so the save gives the fence's ballot, and is then refused.
 */
final class Fence {
    private static final long SLOTS = 1 << 20;

    private final String name;
    private final long floor;
    private final long ownChanges;
    private int walks;
    private long slot;
    private long changes;
    private int ballot;

    Fence(String name, long floor, long ownChanges) {
        this.name = name;
        this.floor = floor;
        this.ownChanges = ownChanges;
    }

    boolean isUp() {
        return walks == 2;
    }

    int ballot() {
        return ballot;
    }

    Call nextCall() {
        boolean asks = walks == 0;
        Call call = Call.ofClient(
                asks ? Identity.NONE : Identity.GENERATED,
                Kind.UNRECORDED,
                asks
                        ? Operations.of(Operation.RANGE_TYPE, Long.toString(slot), "changes", name, floor)
                        : Operations.of(Operation.RANGE_TYPE, Long.toString(slot), "fence", name, floor, ballot));
        call.fence = this;
        return call;
    }

    /** Takes a group's answer. Returns why the checkpoint must not be saved, or null. */
    @Nullable
    Result refusalIn(Result answer) {
        if (!(answer.value() instanceof List<?> three
                && three.get(0) instanceof Long count
                && three.get(1) instanceof Long end
                && three.get(2) instanceof Long next)) {
            return answer;
        }
        changes += count;
        slot = end;
        ballot = walks == 0 ? Math.max(ballot, next.intValue()) : ballot;
        if (changes > ownChanges) {
            return new Result(
                    Status.CONFLICT,
                    null,
                    "client " + name + " cannot save a checkpoint here, since a change that comes later has been made "
                            + "already: make the call that found no room again");
        }
        if (slot >= SLOTS) {
            walks++;
            slot = changes = 0;
        }
        return null;
    }
}
