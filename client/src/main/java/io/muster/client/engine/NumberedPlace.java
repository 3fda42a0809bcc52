package io.muster.client.engine;

import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The next numbers of a {@link Series}. It gets the run its turn where a call needs one, which its listener never sees. */
final class NumberedPlace extends Line.Entry implements Place, Line.Starter, Call.Listener {

    /** What a later request must equal to resume this one. */
    private final CallBody asked;

    private final Series series;
    private final Line line;
    private final Calls calls;

    /** Set while it waits in the line. */
    private Line.@Nullable Starter waiting;

    private boolean resumes;
    private boolean mayHaveArrived;

    /** If so, a wait that its copies find parked is its own, whose limit must not begin again. */
    private boolean wasCutOff;

    private long context;
    private CallBody body;
    private Call.Listener listener = NOBODY;
    private @Nullable Call call;

    NumberedPlace(Request<?> request, CallBody asked, Series series, Line line, Calls calls) {
        super(request);
        this.asked = asked;
        this.series = series;
        this.line = line;
        this.calls = calls;
        body = asked;
    }

    @Override
    public void enter(Line.Starter starter, long now) {
        waiting = starter;
        line.join(this, this, now);
    }

    @Override
    public void start(long now) {
        Line.Starter starter = Objects.requireNonNull(waiting);
        waiting = null;
        context = line.keys.sum();
        resumes = series.start(asked, context);
        starter.start(now);
    }

    @Override
    public boolean mayHaveRecord() {
        return resumes || !series.hasTurn() || series.hasUnseenRecords(asked);
    }

    @Override
    public void send(CallBody sent, Call.Listener whom, long now) {
        body = sent;
        listener = whom;
        if (series.hasBegun()) {
            sendAfter(0, now);
        } else {
            askAboutTurn(turn -> series.begun((Long) turn), TurnCalls.BEGIN);
        }
    }

    private void sendAfter(long pause, long now) {
        series.dropTurnIfBroken();
        Identity.Numbered identity = series.identityOf(body, context);
        call = request.call(identity, body, this);
        call.retry = resumes || mayHaveArrived;
        call.replacesLimit = resumes || (identity.turn() == 0 && !wasCutOff);
        calls.addAfter(call, pause, now);
    }

    @Override
    public void answered(Result result, long now) {
        if (result.status().isRecorded() || result.status() == Status.LEASE_LOST) {
            listener.answered(result, now);
        } else if (result.equals(Calls.CUT_OFF)) {
            wasCutOff = true;
            mayHaveArrived = Objects.requireNonNull(call).retry;
            sendAfter(0, now);
        } else if (result.status() == Status.NOT_YOURS) {
            foundNoRecord((Identity.Numbered) Objects.requireNonNull(call).identity, now);
        } else if (result.status() == Status.DIVERGED) {
            diverge(now);
        } else {
            listener.answered(result.inDoubt(), now); // Another run may have made the call.
        }
    }

    private void foundNoRecord(Identity.Numbered sent, long now) {
        if (sent.turn() > 0) {
            sendAfter(series.loseTurn(), now);
        } else if (!series.hasTurn()) {
            int earlier = body.stageStart();
            askAboutTurn(
                    answer -> series.tookOver(((long[]) answer)[0], earlier + ((long[]) answer)[1]),
                    TurnCalls.TAKE_OVER,
                    series.next() + earlier);
        } else if (series.hasUnseenRecords(body)) {
            diverge(now);
        } else {
            sendAfter(0, now);
        }
    }

    private void askAboutTurn(Consumer<Object> use, String method, Object... arguments) {
        CallBody question = Operations.of(TurnCalls.TYPE, series.name, method, arguments);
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
        String message = "call " + (series.next() + body.stageStart()) + " of client '" + series.name + "', "
                + request.describe() + ", is not the call that an earlier run made there. Every run must make the same "
                + "calls in the same order: make reads that a run may skip or add through unrecorded(), and give calls "
                + "whose order can vary step keys";
        listener.answered(new Result(Status.DIVERGED, message), now);
    }

    @Override
    public void leave(Use use, long now) {
        calls.remove(call);
        if (use == Use.SETTLED) {
            series.settle(body.stageEnd());
            line.leaveSettled(this, now);
            return;
        }
        if (use == Use.IN_DOUBT && waiting == null) {
            series.leaveInDoubt(asked, context);
        }
        line.leaveUnsettled(this, now);
    }
}
