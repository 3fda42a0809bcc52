package io.muster.client.engine.named;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.DidNotHappenException;
import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.Identity;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A named client's calls whose identities its caller chose: step keys, and numbers. They need no turn, and never queue. */
final class Steps {
    private final byte[] name;
    private final Line line;
    private final Calls calls;
    /** The keys of the steps that may yet take effect, so that no numbered call could say whether it came after them. */
    private final Set<String> givenUp = new LinkedHashSet<>(0);

    private final Set<Long> givenUpNumbers = new HashSet<>(0);

    /**
     * The hashes of the keys under which release 0.6.0 gave an item back, as its checkpoint lists them. It recorded a key's later
     * calls under other names, so such a key may look unused although its call has been made.
     */
    private final Set<Long> released = new HashSet<>(0);

    Steps(byte[] name, Line line, Calls calls) {
        this.name = name;
        this.line = line;
        this.calls = calls;
    }

    Place placeOf(Request<?> request, boolean isInLoop) {
        String key = request.options.step();
        long number = request.options.sequence();
        return key == null
                ? new ChosenPlace<>(request, number, givenUpNumbers, new Identity.Chosen(name, number))
                : new KeyedPlace(request, key, isInLoop);
    }

    boolean isAnyGivenUp() {
        return !givenUp.isEmpty() || !givenUpNumbers.isEmpty();
    }

    void requireNoneGivenUp(Request<?> follower) {
        if (!givenUp.isEmpty()) {
            throw new IllegalStateException(follower.describe() + " cannot follow step '"
                    + givenUp.iterator().next() + "', which has no outcome: make that step again first, or resume");
        }
    }

    /** Takes what follows the keys in a checkpoint. */
    void resume(ByteReader rest) {
        givenUp.clear();
        released.clear();
        while (rest.hasMore()) {
            released.add(rest.i64());
        }
    }

    /** What must follow the keys in a checkpoint. */
    byte[] save() {
        ByteWriter out = new ByteWriter();
        if (!released.isEmpty()) {
            out.i64(StepKeys.RELEASED_FOLLOW);
            released.forEach(out::i64);
        }
        return out.toArray();
    }

    private class ChosenPlace<T> implements Place {
        final Request<?> request;
        private final T chosen;
        private final Set<T> inDoubt;
        private final Identity identity;
        private @Nullable Call call;

        ChosenPlace(Request<?> request, T chosen, Set<T> inDoubt, Identity identity) {
            this.request = request;
            this.chosen = chosen;
            this.inDoubt = inDoubt;
            this.identity = identity;
        }

        @Override
        public void enter(Line.Starter starter, long now) {
            starter.start(now);
        }

        @Override
        public boolean mayHaveRecord() {
            return true;
        }

        @Override
        public void send(CallBody body, Call.Listener listener, long now) {
            Call.Listener ofRepeat = (result, then) -> listener.answered(result.ofRetry(), then);
            call = request.call(identity, body, inDoubt.contains(chosen) ? ofRepeat : listener);
            call.replacesLimit = call.waits || BuiltInMethods.isDeployed(body.current().type);
            calls.add(call);
        }

        @Override
        public boolean mayHaveSent() {
            return call != null && call.mayHaveHappened();
        }

        @Override
        public boolean isSettled() {
            return !inDoubt.contains(chosen);
        }

        @Override
        public void leave(Use use, long now) {
            calls.remove(call);
            if (use == Use.SETTLED) {
                inDoubt.remove(chosen);
            } else if (use == Use.IN_DOUBT) {
                inDoubt.add(chosen);
                request.body.giveBack();
            }
        }
    }

    private final class KeyedPlace extends ChosenPlace<String> {
        private final String key;
        private final boolean isInLoop;
        private final Line.Entry entry;

        KeyedPlace(Request<?> request, String key, boolean isInLoop) {
            super(request, key, givenUp, new Identity.Keyed(name, key.getBytes(UTF_8)));
            this.key = key;
            this.isInLoop = isInLoop;
            entry = new Line.Entry(request);
        }

        @Override
        public void enter(Line.Starter starter, long now) {
            if (givenUp.size() >= TurnCalls.MAX_KEYS && !givenUp.contains(key)) {
                requireNoneGivenUp(request);
            }
            long hash = TurnCalls.keyOfStep(key);
            if (released.contains(hash)) {
                throw new DidNotHappenException(
                        Status.DIVERGED,
                        "an earlier run made a receive as step '" + key + "', and its item went back to the queue: "
                                + "give this worker a new name");
            }
            if (!isInLoop && !line.latestKeys().hasRoomFor(hash)) {
                throw new IllegalStateException(
                        "step '" + key + "' follows " + TurnCalls.MAX_KEYS
                                + " others, which the client must remember until a numbered call: make any call without a key first");
            }
            line.latestKeys().addStep(hash, isInLoop);
            line.joinAsStep(entry);
            super.enter(starter, now);
        }

        /** After {@code CONFLICT} the key is another call's, so no copy of this one can run. */
        @Override
        public void leaveAfter(Result answer, long now) {
            if (answer.status() == Status.CONFLICT) {
                leave(Use.SETTLED, now);
            } else {
                super.leaveAfter(answer, now);
            }
        }

        @Override
        public void leave(Use use, long now) {
            super.leave(use, now);
            if (use == Use.IN_DOUBT) {
                line.leaveUnsettled(entry, now);
            } else {
                line.leave(entry, now);
            }
        }
    }
}
