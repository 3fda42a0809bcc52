package io.muster.simulation.cluster;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.simulation.check.History;
import io.muster.simulation.check.Receives;
import io.muster.simulation.check.Shortage;
import io.muster.simulation.kernel.Violation;
import io.muster.state.api.Divergence;
import io.muster.state.api.GroupState;
import io.muster.state.api.StateView;
import io.muster.state.apply.Staging;
import io.muster.state.compat.evidence.HoldEvidence;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.records.CallList;
import io.muster.state.records.Envelope;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes a node's group states, tells the simulator what happens to them, and lets it take their digests. */
final class WatchedStates implements GroupState.Factory {
    private static final Map<String, Moment> MOMENTS_OF_TASKS = Map.of(
            Staging.STAGE,
            Moment.WRITES_STAGED,
            "reserve",
            Moment.TASKS_RESERVED,
            "give-up",
            Moment.WAVE_GIVEN_UP,
            "await-rivals",
            Moment.RIVALS_AWAITED,
            "decide-wave",
            Moment.BATCH_DECIDED,
            "decide",
            Moment.BATCH_DECIDED,
            Staging.APPLY,
            Moment.WRITES_APPLIED,
            Staging.DISCARD,
            Moment.WRITES_DISCARDED,
            "settle",
            Moment.BATCH_IN_DOUBT);

    private final GroupState.Factory states;
    private final Machine machine;
    private final History history;

    WatchedStates(GroupState.Factory states, Machine machine, History history) {
        this.history = history;
        this.states = states;
        this.machine = machine;
    }

    @Override
    public GroupState.Factory upgradedFrom(int format) {
        return new WatchedStates(states.upgradedFrom(format), machine, history);
    }

    @Override
    public GroupState empty(int start, int end, int version) {
        return new Watched(states.empty(start, end, version));
    }

    @Override
    public int versionNeededBy(CallView call) {
        return states.versionNeededBy(call);
    }

    @Override
    public boolean onlyFrees(CallView call) {
        return states.onlyFrees(call);
    }

    @Override
    public GroupState.Restorer restorer() {
        machine.reached(Moment.REFILL_BEGUN);
        GroupState.Restorer restorer = states.restorer();
        return new GroupState.Restorer() {
            @Override
            public void add(byte[] chunk) {
                restorer.add(chunk);
            }

            @Override
            public long bytes() {
                return restorer.bytes();
            }

            @Override
            public GroupState finish() {
                return new Watched(restorer.finish());
            }
        };
    }

    /** Every simulated type is deterministic. */
    @Override
    public List<Divergence> takeDivergences() {
        List<Divergence> divergences = states.takeDivergences();
        if (!divergences.isEmpty()) {
            throw new Violation(machine + " ran a deployed type to another end than its primary: " + divergences);
        }
        return divergences;
    }

    @Override
    public @Nullable String codeOutage() {
        return states.codeOutage();
    }

    @Override
    public void tryCodeAgain() {
        states.tryCodeAgain();
    }

    /** Empty while the node has a snapshot of its own open. */
    static OptionalLong digest(GroupState state) {
        Watched watched = (Watched) state;
        if (watched.snapshotOpen) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(watched.audit());
    }

    /** Null while the node has a snapshot of its own open. */
    static @Nullable GroupState copyOf(GroupState state) {
        Watched watched = (Watched) state;
        return watched.snapshotOpen ? null : watched.copy();
    }

    /** Returns the digest. */
    private static long save(GroupState state, Consumer<byte[]> chunks) {
        GroupState.Snapshot snapshot = state.freeze();
        for (byte[] chunk; (chunk = snapshot.nextChunk()) != null; ) {
            chunks.accept(chunk);
        }
        return snapshot.digest();
    }

    private void reportShortages(Envelope envelope) {
        CallView call = envelope.call();
        for (Shortage shortage : machine.allreduces().takeShortages()) {
            history.ranShort(
                    call.namespace(), call.name().toString(), envelope.origin() + "/" + envelope.tag(), shortage);
            machine.count(
                    shortage instanceof Shortage.Refusal
                            ? "round failed for want of room"
                            : "total forgotten for want of room");
        }
    }

    private final class Watched implements GroupState {
        private final GroupState state;
        private final Receives.LogReader receives = history.receives.newReader();
        private boolean snapshotOpen;

        /** Loaded from a snapshot at the last audit, and given every entry since. */
        private @Nullable GroupState twin;

        Watched(GroupState state) {
            this.state = state;
        }

        long audit() {
            long digest = save(state, _ -> {});
            if (twin != null) {
                if (save(twin, _ -> {}) != digest) {
                    throw new Violation("group " + start() + " on " + machine
                            + " differs from a twin that was loaded from its snapshot");
                }
                machine.count("twin compared");
            }
            twin = machine.keepsTwins() ? copy() : null;
            return digest;
        }

        GroupState copy() {
            Restorer restorer = machine.statesForReading().restorer();
            save(state, restorer::add);
            return restorer.finish();
        }

        private void onTwin(Consumer<GroupState> step) {
            if (twin != null) {
                step.accept(twin);
            }
        }

        @Override
        public void apply(Envelope envelope, boolean full, Replies replies) {
            onTwin(other -> other.apply(envelope, full, Replies.NONE));
            reportBeginning(envelope);
            long waiters = state.view().waiterCount();
            state.apply(envelope, full, replies);
            reportEnd(envelope, waiters);
        }

        /** The twin takes them one by one, so that the next audit checks that a list does just the same. */
        @Override
        public void applyAll(CallList calls, boolean full, Replies replies) {
            calls.forEach(call -> onTwin(other -> other.apply(call, full, Replies.NONE)));
            calls.forEach(this::reportBeginning);
            long waiters = state.view().waiterCount();
            state.applyAll(calls, full, new WatchedReplies(replies, machine));
            machine.count("list applied");
            reportEnd(calls.getLast(), waiters);
        }

        private void reportBeginning(Envelope envelope) {
            machine.allreduces().takeShortages(); // Left by states that only read folders.
            CallView call = envelope.call();
            receives.apply(call);
            String identity = call.kind() == CallHeader.NUMBERED ? history.chainedCalls.identityOf(call) : null;
            if (identity != null) {
                history.began(call.namespace(), identity);
            }
        }

        private void reportEnd(Envelope envelope, long waiters) {
            reportShortages(envelope);
            Moment ofTasks = MOMENTS_OF_TASKS.get(envelope.call().method().toString());
            if (ofTasks == Moment.WRITES_APPLIED) {
                machine.writeOrder().checkAfterWrites(state, machine);
            }
            if (ofTasks != null) {
                machine.reached(ofTasks);
            } else if (state.view().waiterCount() < waiters) {
                machine.reached(Moment.RELEASE);
            } else if (envelope.call().isSystem() && start() != Slots.DIRECTORY) {
                machine.reached(Moment.RANGE_CALL);
            }
        }

        @Override
        public Combined applyCombined(CallList members, ByteReader total, boolean full, Replies replies) {
            onTwin(other -> other.applyCombined(members, total.duplicate(), full, Replies.NONE));
            members.forEach(this::reportBeginning);
            long waiters = state.view().waiterCount();
            Combined outcome = state.applyCombined(members, total, full, replies);
            reportShortages(members.getFirst());
            if (state.view().waiterCount() > waiters + 1) {
                machine.count("combined contributions parked");
            }
            if (members.size() > 1) {
                machine.reached(
                        switch (outcome) {
                            case RAN -> Moment.COMBINED_RAN;
                            case PUT_OFF -> Moment.COMBINED_PUT_OFF;
                            case NOT_NEW -> Moment.COMBINED_NOT_NEW;
                            case REFUSED -> Moment.COMBINED_REFUSED;
                        });
            }
            return outcome;
        }

        @Override
        public boolean applyFold(CallList members, boolean full, Replies replies) {
            onTwin(other -> other.applyFold(members, full, Replies.NONE));
            return state.applyFold(members, full, replies);
        }

        @Override
        public void prefetch(Envelope[] calls, int count) {
            state.prefetch(calls, count);
        }

        @Override
        public boolean answerRetry(Envelope envelope, Replies replies) {
            boolean answered = state.answerRetry(envelope, replies);
            if (answered) {
                history.receives.answeredFromRecord(envelope.call());
                machine.reached(Moment.RETRY_RECOGNISED);
            }
            return answered;
        }

        @Override
        public byte @Nullable [] proposeOutcomes(long term, Room room, Runnable whenReady) {
            return state.proposeOutcomes(term, room, whenReady);
        }

        @Override
        public void applyOutcomes(ByteReader rounds, Replies replies) {
            onTwin(other -> other.applyOutcomes(rounds.duplicate(), Replies.NONE));
            state.applyOutcomes(rounds, replies);
        }

        @Override
        public GroupState splitOff(int slot) {
            onTwin(other -> other.splitOff(slot));
            receives.split();
            machine.reached(Moment.SPLIT);
            return new Watched(state.splitOff(slot));
        }

        @Override
        public Snapshot freeze() {
            Snapshot snapshot = state.freeze();
            snapshotOpen = true;
            return new Snapshot() {
                @Override
                public byte @Nullable [] nextChunk() {
                    byte[] chunk = snapshot.nextChunk();
                    snapshotOpen = chunk != null;
                    machine.madeChunk();
                    return chunk;
                }

                @Override
                public long digest() {
                    return snapshot.digest();
                }

                @Override
                public long keptBytes() {
                    return snapshot.keptBytes();
                }

                @Override
                public boolean isSpoilt() {
                    return snapshot.isSpoilt();
                }

                @Override
                public void abandon() {
                    snapshotOpen = false;
                    snapshot.abandon();
                }
            };
        }

        @Override
        public StateView view() {
            return state.view();
        }

        @Override
        public int start() {
            return state.start();
        }

        @Override
        public int end() {
            return state.end();
        }

        @Override
        public void advance(long elapsedMillis, long clusterTime, Replies replies) {
            onTwin(other -> other.advance(elapsedMillis, clusterTime, Replies.NONE));
            if (!Replies.NONE.equals(replies)) {
                machine.applyingAsPrimary(start());
            }
            receives.advance(elapsedMillis);
            state.advance(elapsedMillis, clusterTime, replies);
        }

        @Override
        public void beginEra(int random) {
            onTwin(other -> other.beginEra(random));
            state.beginEra(random);
        }

        @Override
        public long clusterTime() {
            return state.clusterTime();
        }

        @Override
        public void read(Envelope envelope, Replies replies) {
            state.read(envelope, replies);
        }

        @Override
        public void foreseeHolds(Map<Long, HoldEvidence> byId) {
            onTwin(other -> other.foreseeHolds(byId));
            state.foreseeHolds(byId);
        }

        @Override
        public void allow(Room room) {
            machine.checkMark(start(), state.view().version(), room.rules().version());
            onTwin(other -> other.allow(room));
            state.allow(room);
        }
    }
}
