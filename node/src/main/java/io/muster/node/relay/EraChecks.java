package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.node.wire.SystemCall;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.state.core.Slots;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads groups' eras for calls that would not show a group to have gone back in time: a wait, which it may never answer,
 * and a checkpoint, which rests on calls to other groups.
 */
final class EraChecks {
    /** A checkpoint needs no other group than its own, so it waits no longer for one. */
    private static final long PATIENCE_MILLIS = 500;

    private final BatcherPort port;
    private final RelayNode home;
    private final RelayEras eras;
    private final EraWitness witness;
    private final CallSender sender;

    /** For each group that is being read, those who share the answer. */
    private final Map<Integer, Set<Runnable>> byGroup = new HashMap<>();

    EraChecks(BatcherPort port, RelayNode home, RelayEras eras, EraWitness witness, CallSender sender) {
        this.port = port;
        this.home = home;
        this.eras = eras;
        this.witness = witness;
        this.sender = sender;
    }

    /** A wait is sent again every few seconds, and to each new primary. */
    void onSentAgain(PendingCall wait) {
        if (wait.slot < Slots.COUNT && !wait.session().role().isNode()) {
            read(wait.group, new Waiter(this, wait.session(), wait.request.namespace, wait.group));
        }
    }

    /** Reads the groups that the client has used since its last checkpoint, and passes on those that have answered. */
    void beforeCheckpoint(EraTeller client, Consumer<int[]> then) {
        int[] groups = Arrays.stream(client.groupsSinceCheckpoint().orElseGet(sender::groupIds))
                .filter(group -> group < Slots.COUNT)
                .toArray();
        IntSortedSet answered = new IntRBTreeSet();
        Map<Integer, Runnable> asked = new TreeMap<>();
        for (int group : groups) {
            asked.put(group, () -> answered.add(group));
        }
        asked.forEach(this::read);
        long endsAt = home.nowMillis() + PATIENCE_MILLIS;
        port.poll(() -> {
            long left = endsAt - home.nowMillis();
            if (left > 0 && answered.size() < groups.length) {
                return TimeUnit.MILLISECONDS.toNanos(left);
            }
            asked.forEach((group, sharer) -> sharersOf(group).remove(sharer));
            port.atEndOfTurn(() -> then.accept(answered.toIntArray()));
            return -1;
        });
    }

    private void read(int group, Runnable answered) {
        if (byGroup.putIfAbsent(group, new LinkedHashSet<>()) == null) {
            var nothing =
                    new SystemCall(Operation.RANGE_TYPE, Integer.toString(group), "usage", List.of(new long[0]), false);
            port.call(
                    nothing.write(new ByteWriter()),
                    () -> sharersOf(group).removeIf(each -> each instanceof Waiter waiter && waiter.session.isClosed()),
                    result -> {
                        Set<Runnable> sharers = Objects.requireNonNull(byGroup.remove(group));
                        if (Status.of(result[0]) == Status.OK) {
                            sharers.forEach(Runnable::run);
                        }
                    });
        }
        sharersOf(group).add(answered);
    }

    private Set<Runnable> sharersOf(int group) {
        return byGroup.getOrDefault(group, Collections.emptySet());
    }

    private record Waiter(EraChecks checks, Session session, long namespace, int group) implements Runnable {
        @Override
        public void run() {
            List<CallResult.Source> sources = checks.eras.beginningOf(group);
            if (session.isTrusted()) {
                checks.witness.review(namespace, sources, _ -> {}); // The mark of a loss ends the wait.
            } else {
                session.send(session.beginResults(sources));
            }
        }
    }
}
