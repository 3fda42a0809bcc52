package io.muster.client.engine;

import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A named client's calls whose identities its caller chose: step keys, and numbers. They need no turn, and never queue. */
final class Steps {
    final StepAttempts attempts;
    private final byte[] name;
    private final Series series;
    private final Line line;
    private final Calls calls;
    /** The keys of the steps that may yet take effect, so that no numbered call could say whether it came after them. */
    private final Set<String> givenUp = new LinkedHashSet<>(0);

    private final Set<Long> givenUpNumbers = new HashSet<>(0);
    /** Whether a step is recording the item of a numbered receive. Only one numbered call may be under way. */
    private boolean isRecordingItem;

    Steps(Series series, Line line, Calls calls) {
        this.series = series;
        name = series.nameBytes;
        this.line = line;
        this.calls = calls;
        attempts = new StepAttempts(name, calls);
    }

    /** The options hold the key or the number. A key may be left out of those that runs compare. */
    Place placeOf(Request<?> request, CallOptions options, boolean isCompared, boolean isInLoop) {
        String key = options.step();
        long number = options.sequence();
        return key == null
                ? new ChosenPlace<>(request, number, givenUpNumbers, () -> new Identity.Chosen(name, number))
                : new KeyedPlace(request, key, isCompared, isInLoop);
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

    void forgetGivenUp() {
        givenUp.clear();
    }

    private class ChosenPlace<T> implements Place {
        final Request<?> request;
        private final T chosen;
        private final Set<T> inDoubt;
        private final Supplier<Identity> identity;

        @Nullable
        Call call;

        ChosenPlace(Request<?> request, T chosen, Set<T> inDoubt, Supplier<Identity> identity) {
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
            call = null;
            attempts.settleFor(request, then -> sendNow(body, listener), listener, now);
        }

        private void sendNow(CallBody body, Call.Listener listener) {
            Call.Listener ofRepeat = (result, now) -> listener.answered(result.ofRetry(), now);
            call = request.call(identity.get(), body, inDoubt.contains(chosen) ? ofRepeat : listener);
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
            attempts.stopWaiting(request);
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
        private final boolean isCompared;
        private final boolean isInLoop;
        private final Line.Entry entry;
        private @Nullable NumberedCall itemsRecord;

        KeyedPlace(Request<?> request, String key, boolean isCompared, boolean isInLoop) {
            super(request, key, givenUp, () -> attempts.identityOf(key));
            this.key = key;
            this.isCompared = isCompared;
            this.isInLoop = isInLoop;
            entry = new Line.Entry(request);
        }

        @Override
        public void enter(Line.Starter starter, long now) {
            if (givenUp.size() >= TurnCalls.MAX_KEYS && !givenUp.contains(key)) {
                requireNoneGivenUp(request);
            }
            if (isCompared) {
                long hash = TurnCalls.keyOfStep(key);
                if (!isInLoop && !line.latestKeys().hasRoomFor(hash)) {
                    throw new IllegalStateException(
                            "step '" + key + "' follows " + TurnCalls.MAX_KEYS
                                    + " others, which the client must remember until a numbered call: make any call without a key first");
                }
                line.latestKeys().addStep(hash, request.body.current().effect == MethodEffect.RECEIVE, isInLoop);
            }
            line.joinAsStep(entry);
            super.enter(starter, now);
        }

        /** A numbered request that is ahead of it records the item itself, and one that is behind it has yet to start. */
        @Override
        public void send(CallBody body, Call.Listener listener, long now) {
            if (series.unconfirmed == null || isRecordingItem || !line.hasOnlyStepsBefore(entry)) {
                super.send(body, listener, now);
                return;
            }

            Call.Listener goOn = (result, then) -> {
                stopRecordingItem();
                if (result.status().isRecorded()) {
                    super.send(body, listener, then);
                } else {
                    listener.answered(result.inDoubt(), then);
                }
            };
            call = null;
            isRecordingItem = true;
            itemsRecord = new NumberedCall(request, series, calls);
            itemsRecord.record(series.unconfirmed, goOn, now);
        }

        private void stopRecordingItem() {
            if (itemsRecord != null) {
                itemsRecord.cancel();
                itemsRecord = null;
                isRecordingItem = false;
            }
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

        /** The record settles the step before any later call is sent. */
        @Override
        public Runnable ifUnconfirmed(UnconfirmedItem item) {
            return () -> {
                givenUp.remove(key);
                attempts.owe(key, item);
            };
        }

        @Override
        public void leave(Use use, long now) {
            stopRecordingItem();
            super.leave(use, now);
            if (use == Use.IN_DOUBT) {
                line.leaveUnsettled(entry, now);
            } else {
                line.leave(entry, now);
            }
        }
    }
}
