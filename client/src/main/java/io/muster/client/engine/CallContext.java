package io.muster.client.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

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

    /** A twin may yet replace the checkpoint from which this run has its keys, by an equal one with other keys. */
    boolean mustCompare() {
        return !hasCompared && (keys.areResumed() || keys.mixStepsWithLoops());
    }

    void compare(Call.Listener listener) {
        String object = PREFIX + Long.toHexString(TurnCalls.keyOfStep(series.name));
        Identity step = new Identity.Keyed(series.nameBytes, (PREFIX + series.next()).getBytes(UTF_8));
        call = new Call(step, Operations.of(LeaseCalls.QUEUE, object, "confirm-take", keys.record()), (result, now) -> {
            if (result.value() instanceof List<?> recorded) {
                hasCompared = true;
                current = keys.contextBeside(recorded);
            } else if (result.status() == Status.NO_ROOM && !keys.mixStepsWithLoops()) {
                hasCompared = true; // A resumed run must get its recorded results, to reach a later checkpoint.
            }
            listener.answered(result, now);
        });
        calls.add(call);
    }

    /** After {@code DIVERGED}. The keys may have been recorded by a run that differed. */
    void tryAnother(LongConsumer sendAgain, Result diverged, Call.Listener listener, long now) {
        if (current != own) {
            current = own;
            sendAgain.accept(now);
        } else {
            listener.answered(diverged, now);
        }
    }

    void cancel() {
        calls.remove(call);
    }
}
