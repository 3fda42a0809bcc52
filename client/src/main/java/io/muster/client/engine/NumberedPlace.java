package io.muster.client.engine;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The next numbers of a {@link Series}. */
final class NumberedPlace extends Line.Entry implements Place, Line.Starter {

    /** What a later request must equal to resume this one. */
    private final CallBody asked;

    private final Series series;
    private final Line line;
    private final NumberedCall call;

    /** Set while it waits in the line. */
    private Line.@Nullable Starter waiting;

    private long context;

    NumberedPlace(Request<?> request, CallBody asked, Series series, Line line, Calls calls) {
        super(request);
        this.asked = asked;
        this.series = series;
        this.line = line;
        call = new NumberedCall(request, series, calls);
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
        call.resumes = series.start(asked, context);
        starter.start(now);
    }

    @Override
    public boolean mayHaveRecord() {
        return call.resumes || !series.hasTurn() || series.hasUnseenRecords(asked) || series.unconfirmed != null;
    }

    @Override
    public void send(CallBody body, Call.Listener listener, long now) {
        if (series.unconfirmed == null) {
            call.send(body, context, listener, now);
            return;
        }
        Call.Listener goOn = (result, then) -> {
            if (result.status().isRecorded()) {
                call.send(body, context, listener, then);
            } else {
                listener.answered(result, then);
            }
        };
        call.record(series.unconfirmed, goOn, now);
    }

    @Override
    public Runnable ifUnconfirmed(long lease, CallBody record) {
        long number = series.next();
        return () -> series.leaveUnconfirmed(number, new UnconfirmedItem(lease, record, context));
    }

    @Override
    public void leave(Use use, long now) {
        call.cancel();
        if (use == Use.SETTLED) {
            series.settle(asked.stageEnd());
            line.leaveSettled(this, now);
            return;
        }
        if (use == Use.IN_DOUBT && waiting == null) {
            series.leaveInDoubt(asked, context);
        }
        line.leaveUnsettled(this, now);
    }
}
