package io.muster.client.engine.named;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.Request;
import io.muster.protocol.Status;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The next numbers of a {@link Series}. */
final class NumberedPlace extends Line.Entry implements Place, Line.Starter {

    /** What a later request must equal to resume this one. */
    private final CallBody asked;

    private final Series series;
    private final Line line;
    private final Calls calls;
    private final NumberedCall call;

    /** Set while it waits in the line. */
    private Line.@Nullable Starter waiting;

    /** Set when it starts. */
    private @Nullable CallContext context;
    /** Set when it is left in doubt. */
    private long number;

    private @Nullable CallBody latest;

    NumberedPlace(Request<?> request, CallBody asked, Series series, Line line, Calls calls) {
        super(request);
        this.asked = asked;
        this.series = series;
        this.line = line;
        this.calls = calls;
        call = new NumberedCall(request, series, calls);
    }

    @Override
    public void enter(Line.Starter starter, long now) {
        series.unread.check(request);
        if (request.holdsItemOf != null
                && UnreadCalls.changesOf(request).findAny().isPresent()) {
            throw new IllegalStateException(request.describe() + " is a numbered change, made while an item of queue '"
                    + request.holdsItemOf
                    + "' is held. A rerun receives other items, and its change would be taken for "
                    + "this one's repeat. Make it a step whose key names the item, or take the item with this client");
        }
        request.holdsNumber = true;
        waiting = starter;
        line.join(this, this, now);
    }

    @Override
    public void start(long now) {
        Line.Starter starter = Objects.requireNonNull(waiting);
        waiting = null;
        context = new CallContext(series, line.keys, calls);
        call.resumes = series.start(asked, context.own);
        starter.start(now);
    }

    @Override
    public boolean mayHaveRecord() {
        return call.resumes
                || !series.hasTurn()
                || series.hasUnseenRecords(asked)
                || context().mustCompare()
                || context().noRoom() != null;
    }

    @Override
    public void send(CallBody body, Call.Listener listener, long now) {
        latest = body;
        if (context().mustCompare()) {
            context().compare(then -> send(body, listener, then), listener);
            return;
        }

        Call.Listener unlessDiverged = (result, then) -> {
            if (result.status() == Status.DIVERGED) {
                context().tryAnother(later -> send(body, listener, later), result, listener, then);
            } else {
                listener.answered(result, then);
            }
        };
        call.insteadOfRunning = context().noRoom();
        call.send(body, context().current(), unlessDiverged, now);
    }

    private CallContext context() {
        return Objects.requireNonNull(context);
    }

    @Override
    public boolean mayHaveSent() {
        return latest != null && call.mayHaveSent(latest);
    }

    @Override
    public boolean isSettled() {
        return series.next() > number;
    }

    @Override
    public void leave(Use use, long now) {
        request.holdsNumber = use == Use.SETTLED;
        call.cancel();
        if (context != null) {
            context.cancel();
        }
        if (use == Use.SETTLED) {
            series.settle(asked.stageEnd());
            line.leaveSettled(this, now);
            return;
        }
        if (use == Use.IN_DOUBT && waiting == null) {
            number = series.next();
            series.leaveInDoubt(asked, context().own);
        }
        line.leaveUnsettled(this, now);
    }
}
