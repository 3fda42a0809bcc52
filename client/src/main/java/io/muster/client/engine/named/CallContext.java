package io.muster.client.engine.named;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.Identity;
import io.muster.client.engine.calls.Operations;
import io.muster.client.engine.calls.Result;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The context of one numbered request. Another thread's step may fall inside a loop over tasks in one run and outside it in
 * another. So the first run to get here records both kinds of keys, and any that differs only in that way uses its context.
 */
final class CallContext {
    private static final String PREFIX = "$keys/";

    private final Series series;
    private final StepKeys keys;
    private final Calls calls;

    /** That of the run's own keys. */
    final long own;

    private long current;
    private boolean hasCompared;
    private @Nullable Result noRoom;
    private @Nullable Call call;

    CallContext(Series series, StepKeys keys, Calls calls) {
        this.series = series;
        this.keys = keys;
        this.calls = calls;
        own = current = keys.context();
    }

    long current() {
        return current;
    }

    /**
     * Set if there was no room to record the keys, so that a twin could not repeat a new call. A resumed run must still get its
     * recorded results, to reach a later checkpoint.
     */
    @Nullable
    Result noRoom() {
        return noRoom;
    }

    /** A twin may have come to the checkpoint from which this run has its keys with other keys. */
    boolean mustCompare() {
        return !hasCompared && (keys.areResumed() || keys.mixStepsWithLoops());
    }

    void compare(LongConsumer goOn, Call.Listener onFailure) {
        String object = PREFIX + Long.toHexString(TurnCalls.keyOfStep(series.name));
        Identity step = new Identity.Keyed(series.nameBytes, (PREFIX + series.next()).getBytes(UTF_8));
        call = new Call(step, Operations.of(LeaseCalls.QUEUE, object, "confirm-take", keys.record()), (result, now) -> {
            if (result.value() instanceof List<?> recorded) {
                current = keys.contextBeside(recorded);
                noRoom = null;
            } else if (result.status() == Status.NO_ROOM && !keys.mixStepsWithLoops()) {
                noRoom = result.inDoubt();
            } else {
                onFailure.answered(result.inDoubt(), now); // Another run may have made the request.
                return;
            }
            hasCompared = true;
            goOn.accept(now);
        });
        calls.add(call);
    }

    /** After {@code DIVERGED}. A run that differed may have recorded the keys, or a twin may have found room for them. */
    void tryAnother(LongConsumer sendAgain, Result diverged, Call.Listener listener, long now) {
        long tried = current;
        current = own;
        LongConsumer decide = then -> {
            if (current != tried) {
                sendAgain.accept(then);
            } else {
                listener.answered(diverged, then);
            }
        };
        if (noRoom == null) {
            decide.accept(now);
        } else {
            compare(decide, listener);
        }
    }

    void cancel() {
        calls.remove(call);
    }
}
