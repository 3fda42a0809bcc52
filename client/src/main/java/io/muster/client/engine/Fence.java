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
 * late copy can make a change that this run would make again afterwards. Asking comes first because a fence stays up.
 */
final class Fence {
    private static final long SLOTS = 1 << 20;

    private final String name;
    private final long floor;
    private final long ownChanges;
    private int walks;
    private long slot;
    private long changes;

    Fence(String name, long floor, long ownChanges) {
        this.name = name;
        this.floor = floor;
        this.ownChanges = ownChanges;
    }

    boolean isUp() {
        return walks == 2;
    }

    Call nextCall() {
        boolean asks = walks == 0;
        Call call = Call.ofClient(
                asks ? Identity.NONE : Identity.GENERATED,
                Kind.UNRECORDED,
                Operations.of(Operation.RANGE_TYPE, Long.toString(slot), asks ? "changes" : "fence", name, floor));
        call.fence = this;
        return call;
    }

    /** Takes a group's answer. Returns why the checkpoint must not be saved, or null. */
    @Nullable
    Result refusalIn(Result answer) {
        if (!(answer.value() instanceof List<?> pair
                && pair.get(0) instanceof Long count
                && pair.get(1) instanceof Long end)) {
            return answer;
        }
        changes += count;
        slot = end;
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
