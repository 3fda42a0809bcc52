package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stores or loads a named client's state, with where it stands in its series. Neither uses a number. */
final class CheckpointCall extends Handler implements Line.Starter {
    private final Series series;
    private final Line line;
    private final Steps steps;
    private final Line.Entry entry;
    private final NumberedCall itemsRecord;
    private @Nullable Call call;

    CheckpointCall(Request<?> request, Series series, Line line, Steps steps, OpenRequests open) {
        super(request, open);
        this.series = series;
        this.line = line;
        this.steps = steps;
        entry = new Line.Entry(request);
        itemsRecord = new NumberedCall(request, series, calls);
    }

    @Override
    void begin(long now) {
        line.join(entry, this, now);
    }

    @Override
    public void start(long now) {
        if (request.state != null && series.unconfirmed != null) {
            itemsRecord.record(series.unconfirmed, this::recordedItem, now);
            return;
        }
        try {
            call = request.state == null
                    ? Call.unrecorded(operation(TurnCalls.LOAD), this::loaded)
                    : Call.generated(series.nextStore(this::store), this::stored);
        } catch (DidNotHappenException e) { // It is too large. Its end must wait until the line has stopped moving.
            Result refusal = new Result(e.status(), String.valueOf(e.getMessage()));
            call = Call.unrecorded(Call.NOTHING, (nothing, then) -> leaveWith(refusal, then));
        }
        calls.add(call);
    }

    @Override
    boolean abandon(long now) {
        itemsRecord.cancel();
        calls.remove(call);
        leave(false, now);
        return call != null && call.mayHaveHappened();
    }

    /** Only a checkpoint makes room, and no run that resumes from it comes to that item. */
    private void recordedItem(Result result, long now) {
        if (result.status() == Status.NO_ROOM) {
            series.settleUnconfirmed(false);
        }
        if (series.unconfirmed == null) {
            start(now);
        } else {
            leaveWith(result, now);
        }
    }

    private CallBody store(long serial) {
        return operation(
                TurnCalls.STORE, series.next(), serial, line.keys.encode(), Objects.requireNonNull(request.state));
    }

    private CallBody operation(String method, Object... arguments) {
        return Operations.of(TurnCalls.CHECKPOINT_TYPE, TurnCalls.CHECKPOINT_PREFIX + series.name, method, arguments);
    }

    private void stored(Result result, long now) {
        if (Boolean.TRUE.equals(result.value())) {
            series.checkpointStored();
            leaveWith(result, now);
        } else if (result.isOk()) {
            String message =
                    "another run of client '" + series.name + "' has saved a later checkpoint: stop, or resume";
            leaveWith(new Result(Status.SUPERSEDED, message), now);
        } else {
            leaveWith(result.status() == Status.FULL ? new Result(Status.NO_ROOM, result.message()) : result, now);
        }
    }

    private void loaded(Result result, long now) {
        if (!result.isOk()) {
            leaveWith(result, now);
            return;
        }
        List<?> saved = result.value() instanceof List<?> found ? found : Arrays.asList(1L, 0L, new byte[0], null);
        series.resumeAt((Long) saved.get(0), (Long) saved.get(1));
        line.keys.clear();
        line.keys.addAll(StepKeys.decode((byte[]) saved.get(2)));
        steps.forgetGivenUp();
        leaveWith(Result.of(saved.get(3), 0), now);
    }

    private void leaveWith(Result result, long now) {
        end(result);
        leave(result.isOk(), now);
    }

    /** The calls behind a resume that failed would go on from the wrong place. */
    private void leave(boolean succeeded, long now) {
        if (succeeded || request.kind == Request.Kind.CHECKPOINT) {
            line.leave(entry, now);
        } else {
            line.leaveUnsettled(entry, now);
        }
    }
}
