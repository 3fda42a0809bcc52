package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.node.wire.SystemCall;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.eras.EraRange;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads groups' eras for calls that would not show a group to have gone back in time: a wait, which it may never answer,
 * and a checkpoint, which rests on calls to other groups.
 */
final class EraChecks {
    private final BatcherPort port;
    private final LongConsumer leaveOutEras;
    private final RelayEras eras;
    private final EraWitness witness;

    /** For each group that is being read, those who share the answer. */
    private final Map<Integer, Set<Sharer>> byGroup = new HashMap<>();

    /** A fleet's checkpoints come together, and join this check until any read has an answer or is stuck. */
    private @Nullable Check open;

    EraChecks(BatcherPort port, LongConsumer leaveOutEras, RelayEras eras, EraWitness witness) {
        this.port = port;
        this.leaveOutEras = leaveOutEras;
        this.eras = eras;
        this.witness = witness;
    }

    /** A wait is sent again every few seconds, and to each new primary. */
    void onSentAgain(PendingCall wait) {
        if (wait.slot < Slots.COUNT && !wait.session().role().isNode()) {
            read(wait.group, new Waiter(this, wait.session(), wait.request.namespace, wait.group));
        }
    }

    /** Answers the call once all these groups have been read, however long that takes. It fails if they lack any expected eras. */
    void beforeCheckpoint(int[] groups, @Nullable Long expectedDigest, long tag, BooleanSupplier isGone) {
        Check check = open;
        if (check == null || !Arrays.equals(check.groups, groups)) {
            check = open = new Check(groups);
            for (int group : groups) {
                read(group, check);
            }
        }
        check.askers.add(new Asker(tag, isGone, expectedDigest));
        check.answerIfDone();
    }

    private void read(int group, Sharer sharer) {
        if (byGroup.putIfAbsent(group, new LinkedHashSet<>()) == null) {
            var nothing =
                    new SystemCall(Operation.RANGE_TYPE, Integer.toString(group), "usage", List.of(new long[0]), false);
            port.call(
                    nothing.write(new ByteWriter()),
                    () -> {
                        open = null;
                        sharersOf(group).removeIf(Sharer::isGone);
                        List.copyOf(sharersOf(group)).forEach(Sharer::onStuck);
                    },
                    result -> {
                        open = null;
                        Objects.requireNonNull(byGroup.remove(group))
                                .forEach(each -> each.onAnswer(Status.of(result[0]) == Status.OK));
                    });
        }
        sharersOf(group).add(sharer);
    }

    private Set<Sharer> sharersOf(int group) {
        return byGroup.getOrDefault(group, Collections.emptySet());
    }

    private interface Sharer {
        boolean isGone();

        void onAnswer(boolean wasRead);

        default void onStuck() {}
    }

    private record Asker(
            long tag, BooleanSupplier isGone, @Nullable Long expectedDigest) {}

    /** The checkpoints that wait for the same reads. */
    private final class Check implements Sharer {
        private static final byte[] NOT_READ = Status.NOT_SENT.result("a group's era could not be read");
        private static final byte[] OTHER_ERAS = Status.ABORTED.result("the groups' eras are not those expected");

        final List<Asker> askers = new ArrayList<>();
        final int[] groups;
        private int unanswered;
        private boolean areAllRead = true;

        Check(int[] groups) {
            this.groups = groups;
            unanswered = groups.length;
        }

        @Override
        public boolean isGone() {
            askers.removeIf(asker -> asker.isGone.getAsBoolean());
            return askers.isEmpty();
        }

        @Override
        public void onStuck() {
            askers.forEach(asker -> port.moveOn(asker.tag));
        }

        @Override
        public void onAnswer(boolean wasRead) {
            areAllRead &= wasRead;
            unanswered--;
            answerIfDone();
        }

        void answerIfDone() {
            if (unanswered == 0) {
                long digest = EraRange.digestOf(eras.latestOf(groups));
                askers.forEach(asker -> port.answer(asker.tag, answerTo(asker, digest)));
                askers.clear();
            }
        }

        private byte[] answerTo(Asker asker, long digest) {
            if (!areAllRead) {
                return NOT_READ;
            } else if (asker.expectedDigest == null) {
                return CommonResults.NULL;
            } else if (asker.expectedDigest != digest) {
                return OTHER_ERAS;
            }
            leaveOutEras.accept(asker.tag);
            return CommonResults.NULL;
        }
    }

    private record Waiter(EraChecks checks, Session session, long namespace, int group) implements Sharer {
        @Override
        public boolean isGone() {
            return session.isClosed();
        }

        @Override
        public void onAnswer(boolean wasRead) {
            if (!wasRead) {
                return;
            }
            List<CallResult.Source> sources = checks.eras.beginningOf(group);
            if (session.isTrusted()) {
                checks.witness.review(namespace, sources, _ -> {}); // The mark of a loss ends the wait.
            } else {
                session.send(session.beginResults(sources));
            }
        }
    }
}
