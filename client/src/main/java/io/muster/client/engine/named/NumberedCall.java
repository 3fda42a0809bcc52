package io.muster.client.engine.named;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.Identity;
import io.muster.client.engine.calls.Operations;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a call or chain under the next numbers of a {@link Series}. It gets the run its turn if that is needed. */
final class NumberedCall implements Call.Listener {
    private final Request<?> request;
    private final Series series;
    private final Calls calls;

    /** Whether its request is the one that was left in doubt. */
    boolean resumes;

    /** If set, the call only looks for its record, and this is its answer if there is none. */
    @Nullable
    Result insteadOfRunning;

    private boolean mayHaveArrived;

    /** If so, a wait that its copies find parked is its own, whose limit must not begin again. */
    private boolean wasCutOff;

    private CallBody body;
    private long context;
    private Call.Listener listener = NOBODY;
    private @Nullable Call call;
    /** The last body of which a copy that has ended may have reached its group. */
    private @Nullable CallBody lastArrived;

    NumberedCall(Request<?> request, Series series, Calls calls) {
        this.request = request;
        this.series = series;
        this.calls = calls;
        body = request.body;
    }

    /** One at a time. */
    void send(CallBody sent, long itsContext, Call.Listener whom, long now) {
        body = sent;
        context = itsContext;
        listener = whom;
        if (series.hasBegun()) {
            sendAfter(0, now);
        } else {
            askAboutTurn(turn -> series.begun((Long) turn), TurnCalls.BEGIN);
        }
    }

    void cancel() {
        calls.remove(call);
    }

    boolean mayHaveSent(CallBody asked) {
        return asked.equals(lastArrived) || (call != null && call.mayHaveHappened() && asked.equals(call.body));
    }

    private void sendAfter(long pause, long now) {
        series.dropTurnIfBroken();
        Identity.Numbered identity = series.identityOf(body, context, insteadOfRunning != null);
        call = request.call(identity, body, this);
        call.retry = resumes || mayHaveArrived;
        call.replacesLimit = resumes || (identity.turn() == 0 && !wasCutOff);
        calls.addAfter(call, pause, now);
    }

    @Override
    public void answered(Result result, long now) {
        lastArrived = Objects.requireNonNull(call).mayHaveHappened() ? body : lastArrived;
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
        if (insteadOfRunning != null) {
            listener.answered(insteadOfRunning, now);
        } else if (sent.turn() > 0) {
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
        call.outlastsClose = true;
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
}
