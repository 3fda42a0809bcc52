package io.muster.client.engine.named;

import io.muster.client.DidNotHappenException;
import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Handler;
import io.muster.client.engine.calls.Identity;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Operations;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.protocol.eras.EraRange;
import io.muster.protocol.eras.SeenEras;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stores or loads a named client's state, with where it stands in its series. Neither uses a number. */
final class CheckpointCall extends Handler implements Line.Starter {
    /** More than the other arguments of a store take. */
    private static final int OVERHEAD_BYTES = 64;

    /** The home keeps a guarded store for as long as a group is down, and it is sent again if an era has changed. */
    private static final int MOST_GUARDED_BYTES = 32 << 10;

    private final Series series;
    private final Line line;
    private final Steps steps;
    private final SeenEras seenEras;
    private final Line.Entry entry;
    private @Nullable Call check;
    private @Nullable Call call;

    CheckpointCall(Request<?> request, Series series, Line line, Steps steps, SeenEras seenEras, OpenRequests open) {
        super(request, open);
        this.series = series;
        this.line = line;
        this.steps = steps;
        this.seenEras = seenEras;
        entry = new Line.Entry(request);
    }

    @Override
    public void begin(long now) {
        line.join(entry, this, now);
    }

    /** A rerun skips the calls before a checkpoint, so each group that has had one must show that it has not gone back in time. */
    @Override
    public void start(long now) {
        List<Integer> slots = request.state == null ? List.of() : seenEras.usedSlots();
        if (slots.isEmpty()) {
            send();
        } else if (Objects.requireNonNull(request.state).length > MOST_GUARDED_BYTES) {
            checkEras();
        } else {
            sendGuarded(slots);
        }
    }

    /** A group that is still in the era which the run last saw has lost nothing, so the home can judge that by itself. */
    private void sendGuarded(List<Integer> slots) {
        Call store = newCall();
        if (store.sendsNothing() || store.body.size() > MOST_GUARDED_BYTES) {
            checkEras();
            return;
        }
        List<Object> arguments = new ArrayList<>(slots);
        arguments.add(0, EraRange.digestOf(seenEras.usedRanges()));
        store.guard = Operations.of(TurnCalls.TYPE, series.name, TurnCalls.EXPECT_ERAS, arguments.toArray());
        store.listener = (result, now) -> {
            if (store.guard == null) {
                stored(result, now);
            } else {
                guardRefused(result);
            }
        };
        call = store;
        calls.add(store);
    }

    private void guardRefused(Result refusal) {
        call = null;
        series.isStoreInDoubt |= refusal.isInDoubt();
        if (refusal.status() == Status.ABORTED) { // It named the present eras, which the connection has judged.
            send();
        } else {
            checkEras();
        }
    }

    private void checkEras() {
        CallBody question = Operations.of(
                TurnCalls.TYPE,
                series.name,
                TurnCalls.CHECK_ERAS,
                seenEras.usedSlots().toArray());
        check = new Call(Identity.Unrecorded.LOGGED, question, this::checked);
        calls.add(check);
    }

    private void checked(Result result, long now) {
        if (result.isOk()) {
            send();
        } else {
            leaveWith(series.isStoreInDoubt ? result.ofRetry() : result, now);
        }
    }

    private void send() {
        call = newCall();
        calls.add(call);
    }

    private Call newCall() {
        try {
            return request.state == null
                    ? Call.unrecorded(operation(TurnCalls.LOAD), this::loaded)
                    : Call.generated(nextStore(), this::stored);
        } catch (DidNotHappenException e) { // It is too large. Its end must wait until the line has stopped moving.
            Result refusal = new Result(e.status(), String.valueOf(e.getMessage()));
            return Call.unrecorded(Call.NOTHING, (nothing, then) -> leaveWith(refusal, then));
        }
    }

    @Override
    public boolean abandon(long now) {
        calls.remove(check);
        calls.remove(call);
        leave(false, now);
        boolean mayHaveHappened = call != null && call.mayHaveHappened();
        if (request.state == null) {
            return mayHaveHappened;
        }
        series.isStoreInDoubt |= mayHaveHappened;
        return series.isStoreInDoubt;
    }

    private CallBody nextStore() {
        byte[] state = Objects.requireNonNull(request.state);
        byte[] rest = steps.save();
        ByteWriter keys = new ByteWriter();
        line.keys.save(keys, (long) Limits.MAX_PAYLOAD_BYTES - OVERHEAD_BYTES - state.length - rest.length);
        return operation(
                TurnCalls.STORE,
                series.next(),
                series.serialFor(state),
                keys.raw(rest).toArray(),
                state);
    }

    private CallBody operation(String method, Object... arguments) {
        return Operations.of(TurnCalls.CHECKPOINT_TYPE, TurnCalls.CHECKPOINT_PREFIX + series.name, method, arguments);
    }

    private void stored(Result answer, long now) {
        Result result = series.isStoreInDoubt ? answer.ofRetry() : answer;
        series.isStoreInDoubt |= result.isInDoubt();
        if (result.status() == Status.EXPIRED) { // With the same serial, it does no harm if it runs twice.
            call = Call.generated(Objects.requireNonNull(call).body, this::stored);
            calls.add(call);
        } else if (Boolean.TRUE.equals(result.value())) {
            series.checkpointStored();
            leaveWith(result, now);
        } else if (result.isOk() && series.hasSentSeveralStates()) {
            check = Call.unrecorded(operation(TurnCalls.LOAD), this::foundInTheWay);
            calls.add(check);
        } else if (result.isOk()) {
            leaveSuperseded(now);
        } else {
            leaveWith(result.status() == Status.FULL ? new Result(Status.NO_ROOM, result.message()) : result, now);
        }
    }

    /** It may be an earlier one of this run's, whose answer never came. */
    private void foundInTheWay(Result result, long now) {
        if (!result.isOk()) {
            leaveWith(result.inDoubt(), now);
        } else if (result.value() instanceof List<?> saved
                && saved.get(3) instanceof byte[] state
                && series.recognize((Long) saved.get(0), (Long) saved.get(1), state)) {
            send();
        } else {
            leaveSuperseded(now);
        }
    }

    private void leaveSuperseded(long now) {
        String message =
                "another run of client '" + series.name + "' has saved a checkpoint that may be later: stop, or resume";
        leaveWith(new Result(Status.SUPERSEDED, message), now);
    }

    private void loaded(Result result, long now) {
        if (!result.isOk()) {
            leaveWith(result, now);
            return;
        }
        List<?> saved = result.value() instanceof List<?> found ? found : Arrays.asList(1L, 0L, new byte[0], null);
        series.resumeAt((Long) saved.get(0), (Long) saved.get(1));
        ByteReader keys = new ByteReader((byte[]) saved.get(2));
        line.keys.load(keys);
        steps.resume(keys);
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
