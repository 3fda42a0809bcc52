package io.muster.state;

import static io.muster.state.Caller.logged;
import static io.muster.state.Caller.step;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One set of groups only ever applies the log. Its twin is replaced, again and again, by snapshots taken under load. */
class ReplicasAgreeTest {
    private static final Set<Status> NOT_RECORDED = EnumSet.of(
            Status.EXPIRED, Status.SUPERSEDED, Status.NO_ROOM, Status.NOT_YOURS, Status.LATER, Status.NO_NAMESPACE);

    private interface Entry {
        void applyTo(GroupState state, Replies replies);
    }

    /** The two replicas of one group, and the snapshot being taken of the second. */
    private final class Pair {
        final GroupState logged;
        GroupState imaged;
        GroupState.Snapshot snapshot;
        long digestAtFreeze;
        Room room = Room.UNLIMITED;
        final List<byte[]> chunks = new ArrayList<>();
        final List<Entry> sinceFreeze = new ArrayList<>();

        Pair(GroupState logged, GroupState imaged) {
            this.logged = logged;
            this.imaged = imaged;
        }

        void append(Entry withoutRoom) {
            Room given = room;
            Entry entry = (state, replies) -> {
                state.allow(given);
                withoutRoom.applyTo(state, replies);
            };
            entry.applyTo(logged, loggedAnswers);
            entry.applyTo(imaged, imagedAnswers);
            sinceFreeze.add(entry);
            assertThat(imaged.view().charges().total())
                    .isEqualTo(logged.view().charges().total());
            assertThat(imaged.view().millisUntilDue()).isEqualTo(logged.view().millisUntilDue());
        }

        void stepSnapshot() {
            if (snapshot == null) {
                digestAtFreeze = Replica.digestOf(logged);
                snapshot = imaged.freeze();
                chunks.clear();
                sinceFreeze.clear();
                return;
            }
            byte[] chunk = snapshot.nextChunk();
            if (chunk != null) {
                chunks.add(chunk);
                return;
            }
            assertThat(snapshot.digest()).isEqualTo(digestAtFreeze);
            snapshot = null;
            imaged = Replica.restore(chunks);
            sinceFreeze.forEach(entry -> entry.applyTo(imaged, Replies.NONE));
            restores++;
        }

        void abandonSnapshot() {
            if (snapshot != null) {
                snapshot.abandon();
                snapshot = null;
            }
        }
    }

    private final Inbox loggedAnswers = new Inbox();
    private final Inbox imagedAnswers = new Inbox();
    private final TreeMap<Integer, Pair> groups = new TreeMap<>();
    private final List<CallView> calls = new ArrayList<>();
    private final List<Integer> callByTag = new ArrayList<>();
    private int restores;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aReplicaBuiltFromSnapshotsMatchesOneBuiltFromTheLog(long seed) {
        Random random = new Random(seed);
        Traffic traffic = new Traffic(random);
        groups.put(0, new Pair(Replica.STATES.empty(0, Slots.COUNT), Replica.STATES.empty(0, Slots.COUNT)));
        long clusterTime = 0;
        for (int step = 1; step <= 20_000; step++) {
            if (random.nextInt(4) == 0 && !calls.isEmpty()) {
                send(calls.size() - 1 - random.nextInt(Math.min(calls.size(), 1 << random.nextInt(14))), random);
            } else {
                calls.add(traffic.next(clusterTime));
                send(calls.size() - 1, random);
            }
            if (random.nextInt(10) == 0) {
                long elapsed = random.nextInt(1500);
                long time = clusterTime += random.nextInt(1500);
                for (Pair pair : groups.values()) {
                    pair.room = drawRoom(pair.logged, random);
                    pair.append((state, replies) -> state.advance(elapsed, time, replies));
                }
            }
            if (random.nextInt(60) == 0) {
                groups.floorEntry(random.nextInt(Slots.COUNT)).getValue().stepSnapshot();
            }
            if (step > 10_000 && step % 3000 == 0) {
                split(1 + random.nextInt(Slots.COUNT - 1));
            }
        }

        assertThat(restores).isGreaterThan(5);
        assertSameState();
        assertEachCallRanOnce();
    }

    private static Room drawRoom(GroupState state, Random random) {
        return random.nextInt(5) > 0
                ? Room.UNLIMITED
                : new Room(
                        state.view().charges().total() + random.nextInt(20_000),
                        random.nextInt(20_000),
                        random.nextInt(30_000),
                        false);
    }

    private void send(int index, Random random) {
        CallView call = calls.get(index);
        long tag = callByTag.size();
        callByTag.add(index);
        boolean full = random.nextInt(30) == 0;
        Pair pair = groups.floorEntry(Slots.of(call)).getValue();
        boolean answered = false;
        if (random.nextBoolean()) {
            answered = pair.logged.answerRetry(new Envelope(call, 1, tag), loggedAnswers);
            assertThat(pair.imaged.answerRetry(new Envelope(call, 1, tag), imagedAnswers))
                    .isEqualTo(answered);
        }
        if (!answered) {
            pair.append((state, replies) -> state.apply(new Envelope(call, 1, tag), full, replies));
        }
        assertThat(Arrays.equals(imagedAnswers.results.get(tag), loggedAnswers.results.get(tag)))
                .as("the answers to %d are equal", tag)
                .isTrue();
    }

    private void split(int slot) {
        Pair parent = groups.lowerEntry(slot).getValue();
        parent.abandonSnapshot();
        long objects = parent.logged.view().objectCount();
        long waiters = parent.logged.view().waiterCount();
        Pair child = new Pair(parent.logged.splitOff(slot), parent.imaged.splitOff(slot));
        groups.put(slot, child);
        assertThat(parent.logged.view().objectCount() + child.logged.view().objectCount())
                .isEqualTo(objects);
        assertThat(parent.logged.view().waiterCount() + child.logged.view().waiterCount())
                .isEqualTo(waiters);
    }

    private void assertSameState() {
        for (Pair pair : groups.values()) {
            pair.abandonSnapshot();
            assertThat(Replica.digestOf(pair.imaged)).isEqualTo(Replica.digestOf(pair.logged));
            assertThat(pair.imaged.view().objectCount())
                    .isEqualTo(pair.logged.view().objectCount());
            assertThat(pair.imaged.view().waiterCount())
                    .isEqualTo(pair.logged.view().waiterCount());
        }
    }

    /** Every answer to one call is the same, and the counters that are never deleted hold one for each call. */
    private void assertEachCallRanOnce() {
        Map<Integer, byte[]> outcomes = new HashMap<>();
        Set<Status> seen = EnumSet.noneOf(Status.class);
        for (Inbox inbox : List.of(loggedAnswers, imagedAnswers)) {
            inbox.results.forEach((tag, result) -> {
                int index = callByTag.get(tag.intValue());
                seen.add(Status.of(result[0]));
                // A grant is not repeated once it has ended, and a named confirm that finds no lease has not run.
                boolean lacksLease = Status.of(result[0]) == Status.LEASE_LOST
                        && (LeaseCalls.isRequest(calls.get(index)) || LeaseCalls.isNamedConfirm(calls.get(index)));
                if (lacksLease) {
                    assertThat(imagedAnswers.results.getOrDefault(tag, result))
                            .as("both replicas find no lease for call %d", index)
                            .isEqualTo(loggedAnswers.results.get(tag));
                }
                if (!NOT_RECORDED.contains(Status.of(result[0]))
                        && !lacksLease
                        && !calls.get(index).isSystem()) {
                    assertThat(Arrays.equals(outcomes.computeIfAbsent(index, first -> result), result))
                            .as("every answer to call %d is the same", index)
                            .isTrue();
                }
            });
        }
        Map<String, Long> totals = new HashMap<>();
        outcomes.forEach((index, result) -> {
            CallView call = calls.get(index);
            if (result[0] == 0
                    && call.namespace() == 0
                    && call.name().toString().startsWith("total")) {
                totals.merge(call.name().toString(), 1L, Long::sum);
            }
        });
        assertThat(totals)
                .isNotEmpty()
                .allSatisfy((name, total) -> assertThat(new Replica(
                                        groups.floorEntry(Slots.ofName(name)).getValue().imaged)
                                .counter(name))
                        .isEqualTo(total));
        assertThat(seen).containsAll(NOT_RECORDED).contains(Status.WAIT_LIMIT, Status.DELETED, Status.FULL);
    }
}
