package io.muster.client.engine;

import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The next numbers of a {@link Series}. It gets the run its turn where a call needs one, which its listener never sees. */
final class NumberedPlace implements Place, Call.Listener {
    private final Request<?> request;

    /** What a later request must equal to resume this one. */
    private final Payload asked;

    private final Series series;
    private final Line line;
    private final Calls calls;
    private Line.@Nullable Entry entry;
    private boolean hasStarted;
    private boolean resumes;
    private boolean mayHaveArrived;
    private long context;
    private Payload payload;
    private Call.Listener listener = NOBODY;
    private @Nullable Call call;

    NumberedPlace(Request<?> request, Payload asked, Series series, Line line, Calls calls) {
        this.request = request;
        this.asked = asked;
        this.series = series;
        this.line = line;
        this.calls = calls;
        payload = asked;
    }

    @Override
    public void enter(LongConsumer start, long now) {
        LongConsumer atFront = then -> {
            hasStarted = true;
            context = line.keys.sum();
            resumes = series.start(asked, context, then);
            start.accept(then);
        };
        entry = line.join(request, atFront, now);
    }

    @Override
    public boolean mayHaveRecord() {
        return resumes || !series.hasTurn() || series.hasUnseenRecords(asked);
    }

    @Override
    public void send(Payload sent, Call.Listener whom, long now) {
        payload = sent;
        listener = whom;
        if (series.hasBegun()) {
            sendAfter(0, now);
        } else {
            askAboutTurn(turn -> series.begun((Long) turn, calls.connection()), TurnCalls.BEGIN);
        }
    }

    private void sendAfter(long pause, long now) {
        Identity.Numbered identity = series.identityOf(payload, context);
        if (identity.turn() > 0 && series.mustDraw(calls.connection())) {
            draw();
            return;
        }
        call = new Call(identity, payload, this);
        call.waits = request.kind.waits();
        call.waitLimitAt = request.waitLimitAt;
        call.retry = resumes || mayHaveArrived;
        call.replacesLimit = resumes || identity.turn() == 0;
        calls.addAfter(call, pause, now);
    }

    private void draw() {
        Payload question = SingleOperation.of(TurnCalls.TYPE, series.name, TurnCalls.DRAW, series.next());
        call = new Call(Identity.Unrecorded.LOGGED, question, (result, now) -> {
            series.drew(result.value() instanceof Long turn ? turn : 0, calls.connection());
            sendAfter(0, now);
        });
        calls.add(call);
    }

    @Override
    public void answered(Result result, long now) {
        if (result.equals(Calls.CUT_OFF)) {
            mayHaveArrived = Objects.requireNonNull(call).retry;
            sendAfter(0, now);
        } else if (result.status() == Status.NOT_YOURS) {
            foundNoRecord((Identity.Numbered) Objects.requireNonNull(call).identity, now);
        } else if (result.status() == Status.DIVERGED) {
            diverge(now);
        } else if (result.status().isRecorded() || result.status() == Status.LEASE_LOST) {
            listener.answered(result, now);
        } else {
            listener.answered(result.inDoubt(), now); // Another run may have made the call.
        }
    }

    private void foundNoRecord(Identity.Numbered sent, long now) {
        if (sent.turn() > 0) {
            sendAfter(series.loseTurn(), now);
        } else if (!series.hasTurn()) {
            int earlier = payload.stageStart();
            askAboutTurn(
                    answer -> series.tookOver(((long[]) answer)[0], earlier + ((long[]) answer)[1], calls.connection()),
                    TurnCalls.TAKE_OVER,
                    series.next() + earlier);
        } else if (series.hasUnseenRecords(payload)) {
            diverge(now);
        } else {
            sendAfter(0, now);
        }
    }

    private void askAboutTurn(Consumer<Object> use, String method, Object... arguments) {
        Payload question = SingleOperation.of(TurnCalls.TYPE, series.name, method, arguments);
        call = new Call(Identity.Unrecorded.LOGGED, question, (result, now) -> {
            if (result.isOk()) {
                use.accept(Objects.requireNonNull(result.value()));
                sendAfter(0, now);
            } else {
                listener.answered(result.status() == Status.CONFLICT ? result : result.inDoubt(), now);
            }
        });
        calls.add(call);
    }

    private void diverge(long now) {
        series.dropTurn();
        String message = "call " + (series.next() + payload.stageStart()) + " of client '" + series.name + "', "
                + request.describe() + ", is not the call that an earlier run made there. Every run must make the same "
                + "calls in the same order: make reads that a run may skip or add through unrecorded(), and give calls "
                + "whose order can vary step keys";
        listener.answered(new Result(Status.DIVERGED, null, message), now);
    }

    @Override
    public void leave(Use use, long now) {
        if (call != null) {
            calls.remove(call);
        }
        if (use == Use.SETTLED) {
            series.settle(payload.stageEnd());
            line.leaveSettled(Objects.requireNonNull(entry), now);
            return;
        }
        if (use == Use.IN_DOUBT && hasStarted) {
            series.leaveInDoubt(asked, context);
        }
        line.leaveUnsettled(Objects.requireNonNull(entry), now);
    }
}
