package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stores and loads a named client's state, with where it stands in its series. Neither uses a number. */
final class Checkpoints {
    private final Series series;
    private final Line line;
    private final Steps steps;
    private final Calls calls;
    private final OpenRequests open;

    Checkpoints(Series series, Line line, Steps steps, Calls calls, OpenRequests open) {
        this.series = series;
        this.line = line;
        this.steps = steps;
        this.calls = calls;
        this.open = open;
    }

    Handler store(Request<?> request) {
        return new Store(request);
    }

    Handler load(Request<?> request) {
        return new Load(request);
    }

    private Payload operation(String method, Object... arguments) {
        return SingleOperation.of(
                TurnCalls.CHECKPOINT_TYPE, TurnCalls.CHECKPOINT_PREFIX + series.name, method, arguments);
    }

    private abstract class InLine implements Handler, Call.Listener {
        final Request<?> request;
        private Line.@Nullable Entry entry;
        private @Nullable Call call;

        InLine(Request<?> request) {
            this.request = request;
        }

        abstract Call makeCall();

        @Override
        public void begin(long now) {
            entry = line.join(request, then -> start(), now);
        }

        private void start() {
            try {
                call = makeCall();
            } catch (DidNotHappenException e) { // It is too large. Its end must wait until the line has stopped moving.
                Result refusal = new Result(e.status(), null, String.valueOf(e.getMessage()));
                call = Call.unrecorded(SingleOperation.NONE, (nothing, now) -> answered(refusal, now));
            }
            calls.add(call);
        }

        /** The calls behind a resume that failed would go on from the wrong place. */
        final void leave(boolean succeeded, long now) {
            if (succeeded || request.kind == Request.Kind.CHECKPOINT) {
                line.leave(Objects.requireNonNull(entry), now);
            } else {
                line.leaveUnsettled(Objects.requireNonNull(entry), now);
            }
        }

        @Override
        public MusterException giveUp(String why, long now) {
            if (call != null) {
                calls.remove(call);
            }
            leave(false, now);
            return Result.unanswered(request.describe(), call != null && call.mayHaveHappened(), why);
        }
    }

    private final class Store extends InLine {
        private final byte[] state;

        Store(Request<?> request) {
            super(request);
            state = Objects.requireNonNull(request.state);
        }

        @Override
        Call makeCall() {
            return Call.generated(
                    operation(TurnCalls.STORE, series.next(), series.nextSerial(), line.keys.encode(), state), this);
        }

        @Override
        public void answered(Result result, long now) {
            if (Boolean.TRUE.equals(result.value())) {
                series.checkpointStored();
                open.succeed(request, null);
            } else if (result.isOk()) {
                String message =
                        "another run of client '" + series.name + "' has saved a later checkpoint: stop, or resume";
                open.end(request, new Result(Status.SUPERSEDED, null, message));
            } else if (result.status() == Status.FULL) {
                open.end(request, new Result(Status.NO_ROOM, null, result.message()));
            } else {
                open.end(request, result);
            }
            leave(result.isOk(), now);
        }
    }

    private final class Load extends InLine {
        Load(Request<?> request) {
            super(request);
        }

        @Override
        Call makeCall() {
            return Call.unrecorded(operation(TurnCalls.LOAD), this);
        }

        @Override
        public void answered(Result result, long now) {
            if (result.isOk()) {
                List<?> saved =
                        result.value() instanceof List<?> found ? found : Arrays.asList(1L, 0L, new byte[0], null);
                series.resumeAt((Long) saved.get(0), (Long) saved.get(1));
                line.keys.clear();
                line.keys.addAll(StepKeys.decode((byte[]) saved.get(2)));
                steps.forgetGivenUp();
                open.succeed(request, saved.get(3));
            } else {
                open.end(request, result);
            }
            leave(result.isOk(), now);
        }
    }
}
