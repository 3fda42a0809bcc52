package io.muster.client.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A named client's calls whose identities its caller chose: step keys, and numbers. They need no turn, and never queue. */
final class Steps {
    private final byte[] name;
    private final Line line;
    private final Calls calls;

    /** The keys of the steps that may yet take effect, so that no numbered call could say whether it came after them. */
    private Set<String> givenUp = Set.of();

    Steps(byte[] name, Line line, Calls calls) {
        this.name = name;
        this.line = line;
        this.calls = calls;
    }

    /** The options hold the key or the number. A key may be left out of the next numbered call's fingerprint. */
    Place placeOf(Request<?> request, CallOptions options, boolean entersFingerprint) {
        String key = options.step();
        return key == null
                ? new ChosenPlace(request, new Identity.Chosen(name, options.sequence()))
                : new KeyedPlace(request, key, entersFingerprint);
    }

    boolean isAnyGivenUp() {
        return !givenUp.isEmpty();
    }

    void requireNoneGivenUp(Request<?> follower) {
        if (isAnyGivenUp()) {
            throw new IllegalStateException(follower.describe() + " cannot follow step '"
                    + givenUp.iterator().next() + "', which has no outcome: make that step again first, or resume");
        }
    }

    void forgetGivenUp() {
        givenUp = Set.of();
    }

    private class ChosenPlace implements Place {
        final Request<?> request;
        private final Identity identity;
        private @Nullable Call call;

        ChosenPlace(Request<?> request, Identity identity) {
            this.request = request;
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
            call = request.call(identity, body, listener);
            call.replacesLimit = call.waits || BuiltInMethods.isDeployed(body.current().type);
            calls.add(call);
        }

        @Override
        public void leave(Use use, long now) {
            calls.remove(call);
            if (use == Use.IN_DOUBT) {
                request.body.giveBack();
            }
        }
    }

    private final class KeyedPlace extends ChosenPlace {
        private final String key;
        private final boolean entersFingerprint;
        private final Line.Entry entry;

        KeyedPlace(Request<?> request, String key, boolean entersFingerprint) {
            super(request, new Identity.Keyed(name, key.getBytes(UTF_8)));
            this.key = key;
            this.entersFingerprint = entersFingerprint;
            entry = new Line.Entry(request);
        }

        @Override
        public void enter(Line.Starter starter, long now) {
            if (givenUp.size() >= TurnCalls.MAX_KEYS && !givenUp.contains(key)) {
                requireNoneGivenUp(request);
            }
            if (entersFingerprint) {
                long hash = TurnCalls.keyOfStep(key);
                if (!line.latestKeys().hasRoomFor(hash)) {
                    throw new IllegalStateException(
                            "step '" + key + "' follows " + TurnCalls.MAX_KEYS
                                    + " others, which the client must remember until a numbered call: make any call without a key first");
                }
                line.latestKeys().add(hash);
            }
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
            if (use == Use.SETTLED && isAnyGivenUp()) {
                givenUp.remove(key);
            }
            if (use == Use.IN_DOUBT) {
                givenUp = isAnyGivenUp() ? givenUp : new LinkedHashSet<>();
                givenUp.add(key);
                line.leaveUnsettled(entry, now);
            } else {
                line.leave(entry, now);
            }
        }
    }
}
