package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.objects.map.LiveMap;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.api.GroupState;
import io.muster.state.apply.Floors;
import io.muster.state.apply.StateMachine;
import io.muster.state.apply.Turns;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.records.Client;
import io.muster.state.records.Envelope;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fleets whose calls come in lists, beside a group that is given the same calls one by one. */
@Tag("slow")
@net.jqwik.api.Tag("slow")
class CrowdTest {
    static final long MOST_BYTES_PER_ROW = 130;

    private static final int WORKERS = 40;

    private final List<Twins> groups = new ArrayList<>();
    private final List<Worker> workers = new ArrayList<>();
    private final List<CallView> sent = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(1);
    private long lastTag;
    private int lastParty;
    private Room room = Room.UNLIMITED;
    private long namespace = CallHeader.DEFAULT_NAMESPACE;

    private record Twins(Replica listed, Replica oneByOne) {
        void forEach(Consumer<Replica> step) {
            step.accept(listed);
            step.accept(oneByOne);
        }
    }

    private final class Worker {
        final int index;
        final boolean isNamed;
        long next = 1;
        long floor = 1;
        long turn = 1;

        Worker(int index, boolean isNamed) {
            this.index = index;
            this.isNamed = isNamed;
        }

        /** Some names differ only in their middles, and one is too long for a row. */
        String name() {
            return index == 7
                    ? "w".repeat(200)
                    : "worker-of-fleet-".substring(0, index % 17) + index + "-x".repeat(index % 5);
        }

        Caller at(long number) {
            return (isNamed
                            ? Caller.numbered(name(), number, turn)
                            : Caller.generated(index, number).stamp(number))
                    .floor(Math.min(floor, number))
                    .in(namespace);
        }
    }

    @Property(tries = 300, seed = "1")
    void crowdsLeaveWhatTheirCallsWouldOneByOne(@ForAll long seed) {
        begin(seed, seed % 4 != 0);
        namespace = 7; // The default one can have no quota.
        int calmness = random.nextBoolean() ? 10 : 200;
        for (int step = 0; step < 120; step++) {
            switch (random.nextInt(40)) {
                case 0 -> takeSnapshotsAcross(() -> IntStream.range(0, 10).forEach(_ -> step(calmness)));
                case 1 -> split();
                case 2 -> groups.get(random.nextInt(groups.size())).forEach(Replica::reload);
                case 3 -> onAll(replica -> replica.pass(Replica.FORGET_MILLIS / 8));
                default -> step(calmness);
            }
        }
        sent.forEach(this::retry);

        for (Twins twins : groups) {
            assertThat(answersOf(twins.listed)).isEqualTo(answersOf(twins.oneByOne));
            assertThat(twins.listed.digest()).isEqualTo(twins.oneByOne.digest());
            assertThat(twins.listed.restored().digest()).isEqualTo(twins.oneByOne.digest());
        }
        assertThat(groups).anyMatch(twins -> twins.listed.inbox.answeredInRanges > 0);
    }

    @Test
    void aWorkerThatSavesNoCheckpointKeepsOnlyItsOwnRecords() {
        begin(1, true);
        for (int round = 0; round < 500; round++) {
            workers.stream().limit(WORKERS - 1).forEach(worker -> worker.floor = worker.next);
            send(List.of(
                    Caller.generated(1, round).floor(round).call("value", "model", "set", "x".repeat(100) + round)));
            send(workers.stream()
                    .map(worker -> worker.at(worker.next++).call("value", "model", "get"))
                    .toList());
        }
        assertThat(bytesBeyondOneByOne()).isLessThan(20L * Client.BYTES_PER_RECORD * WORKERS);

        workers.forEach(worker -> worker.floor = worker.next);
        send(workers.stream()
                .map(worker -> worker.at(worker.next++).add("done"))
                .toList());
        assertThat(bytesBeyondOneByOne()).isLessThan(2 * MOST_BYTES_PER_ROW * WORKERS);
    }

    @Test
    void aSnapshotDoesNotSeeAnOpeningThatCameAfterIt() {
        begin(1, true);
        send(workers.stream().map(worker -> worker.at(1).add("indices")).toList());
        send(workers.stream()
                .skip(10)
                .map(worker -> worker.at(2).await("step", WORKERS - 9))
                .toList());
        takeSnapshotsAcross(() -> send(List.of(Caller.generated(1, 1).await("step", WORKERS - 9))));
        assertThat(groups.getFirst().listed.inbox.answeredInRanges).isGreaterThan(WORKERS / 2);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "3, true", "3, false"})
    void aParkedCrowdMovesWithItsObject(int size, boolean named) {
        begin(1, named);
        send(workers.stream().map(worker -> worker.at(1).add("indices")).toList());
        List<CallView> parts = IntStream.range(0, 4)
                .mapToObj(party -> workers.get(party)
                        .at(2)
                        .call("allreduce", Replica.nameIn(true, "sum"), "reduce", 4, party, 0, "sum", new long[] {1}))
                .toList();
        sendTotal(parts.subList(0, size));
        split();
        parts.subList(size, 4).forEach(part -> send(List.of(part)));

        assertThat(groups.getLast().listed.inbox.results).hasSize(4);
        assertThat(groups).allMatch(twins -> twins.listed.digest() == twins.oneByOne.digest());
    }

    @Test
    void onceACallFindsNoRoomEachCheckpointMakesSome() {
        begin(1, true);
        for (int round = 0; round < 90; round++) {
            send(workers.stream()
                    .map(worker -> worker.at(worker.next++).add("indices"))
                    .toList());
        }
        onAll(replica -> replica.state.allow(new Room(0, 0, 0, false)));
        send(List.of(workers.getFirst().at(91).add("indices")));
        for (Worker worker : workers) {
            if (worker.index % 2 == 0) {
                send(List.of(Caller.logged()
                        .call(
                                "$range",
                                "0",
                                Floors.RAISE_METHOD,
                                0,
                                worker.name().getBytes(StandardCharsets.UTF_8),
                                worker.next)));
            }
        }

        assertThat(groups.getFirst().listed.state.view().bytes()).isLessThan(60L * Client.BYTES_PER_RECORD * WORKERS);
    }

    @ParameterizedTest
    @CsvSource({
        "2147483600, 1, 2147483647",
        "-2147483648, 2147483647, 2147483647",
        "2147483620, 1, 3000000000",
        "0, 1, 9223372036854775807"
    })
    void claimsAtTheEndsOfAnIntAreThoseMadeOneByOne(long start, long each, long limit) {
        begin(1, true);
        send(workers.stream()
                .map(worker -> worker.at(1).call("counter", "indices", "set", start))
                .toList());
        send(workers.stream()
                .map(worker -> worker.at(2).call("counter", "indices", "claim", each, limit))
                .toList());

        Twins twins = groups.getFirst();
        assertThat(answersOf(twins.listed)).isEqualTo(answersOf(twins.oneByOne));
        assertThat(twins.listed.digest()).isEqualTo(twins.oneByOne.digest());
    }

    @Test
    void claimsWithNoLimitFormCrowds() {
        begin(1, true);
        for (int round = 0; round < 2; round++) {
            send(workers.stream()
                    .map(worker -> worker.at(worker.next++).call("counter", "indices", "claim", 1, Long.MAX_VALUE))
                    .toList());
        }
        assertThat(bytesBeyondOneByOne()).as("the rows that only a crowd makes").isPositive();
    }

    @Test
    void jointRecordsAreCounted() {
        begin(1, true);
        for (int round = 0; round < 50; round++) {
            send(workers.stream()
                    .map(worker -> worker.at(worker.next++).add("indices"))
                    .toList());
        }
        assertThat(bytesBeyondOneByOne()).isPositive();
        assertThat(groups.getFirst().listed.inbox.answeredInRanges).isEqualTo(49 * (WORKERS - 3));
    }

    private long bytesBeyondOneByOne() {
        Twins twins = groups.getFirst();
        return twins.listed.state.view().bytes() - twins.oneByOne.state.view().bytes();
    }

    private void begin(long seed, boolean named) {
        random = new SplittableRandom(seed);
        groups.clear();
        workers.clear();
        sent.clear();
        lastTag = lastParty = 0;
        room = Room.UNLIMITED;
        groups.add(new Twins(new Replica(), new Replica()));
        IntStream.range(0, WORKERS).forEach(index -> workers.add(new Worker(index, named)));
    }

    private void step(int calmness) {
        int millis = random.nextInt(3);
        long ceiling = groups.getFirst().oneByOne.state.view().charges().total() + random.nextInt(600);
        room = switch (random.nextInt(20)) {
            case 0 -> new Room(0, 0, 100, false);
            case 1 -> new Room(ceiling, 1 << 20, 2 << 20, false);
            default -> Room.UNLIMITED;
        };
        onAll(replica -> {
            replica.state.allow(room);
            replica.pass(millis);
        });
        switch (random.nextInt(14)) {
            case 0 ->
                (random.nextBoolean() ? workers : some())
                        .forEach(worker -> worker.floor = Math.max(worker.floor, worker.next - random.nextInt(3)));
            case 1 -> takeOver(workers.get(random.nextInt(WORKERS)));
            case 2 ->
                sent.stream()
                        .skip(Math.max(0, sent.size() - 200))
                        .filter(_ -> random.nextInt(calmness) == 0)
                        .forEach(this::retry);
            case 5 ->
                sendTotal(some().stream()
                        .limit(random.nextInt(1, 4))
                        .map(worker -> contributionOf(worker.at(worker.next++)))
                        .toList());
            case 3, 4 -> sendSideBySide(calmness);
            case 6 ->
                sent.stream()
                        .skip(Math.max(0, sent.size() - 100))
                        .filter(_ -> random.nextInt(calmness) == 0)
                        .toList()
                        .forEach(this::withdraw);
            case 7 -> keepHouse();
            default ->
                send(some().stream()
                        .map(worker -> callerOf(worker, calmness))
                        .map(operation())
                        .toList());
        }
    }

    private List<Worker> some() {
        List<Worker> some = new ArrayList<>(workers);
        Collections.shuffle(some, random);
        if (random.nextInt(4) == 0) {
            some.add(1, some.get(2));
        }
        return some.subList(0, Math.min(some.size(), random.nextInt(2, 2 * WORKERS)));
    }

    /** Now and then a call has the number of an earlier one, or leaves a gap. */
    private Caller callerOf(Worker worker, int calmness) {
        worker.next += random.nextInt(calmness) == 0 ? 1 : 0;
        return worker.at(
                random.nextInt(calmness) == 0 ? Math.max(1, worker.next - random.nextInt(1, 5)) : worker.next++);
    }

    private Function<Caller, CallView> operation() {
        String value = "v".repeat(100 * random.nextInt(4));
        long limit = random.nextInt(4) == 0 ? random.nextInt(6) : CallHeader.NO_WAIT_LIMIT;
        long amount = random.nextInt(4) == 0 ? Long.MAX_VALUE / 50 : random.nextInt(-3, 4);
        int round = random.nextInt(6);
        return switch (random.nextInt(21)) {
            case 0, 1 -> caller -> caller.call("counter", "indices", "add", amount);
            case 2 -> caller -> caller.call("counter", "indices", "get-and-add", amount);
            case 3 -> caller -> caller.call("counter", "indices", "get");
            case 4 -> caller -> caller.call("counter", "indices", "set", Long.MAX_VALUE * (round % 2) - 10);
            case 5, 6, 7 -> caller -> caller.limit(limit).await("step", 50);
            case 8 -> caller -> caller.call("barrier", "step", "arrive", 50);
            case 9 -> caller -> caller.limit(limit).call("barrier", "step", "await-round", round);
            case 11, 12 -> caller -> caller.call("counter", "indices", "claim", 1 + round, round * 100);
            case 13 -> caller -> caller.limit(limit).call("value", "model" + round % 2, "await");
            case 14 -> caller -> caller.call("value", "model" + round % 2, "set", value);
            case 10 -> caller -> caller.call("map", "stats", "put", "key", value);
            case 15 -> caller -> caller.limit(limit).call("latch", "loaded", "await");
            case 16 -> caller -> caller.limit(limit).call("allreduce", "sum" + sent.size() / 300, "total", 0);
            case 17, 18 -> endOfWaits(value);
            default -> caller -> caller.call("map", "stats", "get", "key");
        };
    }

    private Function<Caller, CallView> endOfWaits(String text) {
        return switch (random.nextInt(6)) {
            case 0 -> caller -> caller.call("barrier", "step", "abort", text);
            case 1 -> caller -> caller.call("barrier", "step", "delete");
            case 2 -> caller -> caller.call("latch", "loaded", "init", 0);
            case 3 -> caller -> caller.call("latch", "loaded", "delete");
            case 4 -> caller -> caller.call("value", "model0", "delete");
            default -> caller -> caller.call("allreduce", "sum" + sent.size() / 300, "abort");
        };
    }

    private void withdraw(CallView call) {
        byte[] bytes = call.bytes().clone();
        bytes[0] |= (byte) CallHeader.WITHDRAW;
        logOnAll(new CallView().wrap(bytes, 0, bytes.length));
    }

    /** Only one replica is asked who uses its memory, which gives all its workers their own records. */
    private void keepHouse() {
        Worker worker = workers.get(random.nextInt(WORKERS));
        long[] overQuota = random.nextInt(4) == 0 ? new long[] {namespace} : new long[0];
        for (Twins twins : groups) {
            String start = Integer.toString(twins.listed.state.start());
            logOnAll(Caller.logged().call("$range", start, "over-quota", overQuota));
            logOnAll(Caller.logged()
                    .call(
                            "$range",
                            start,
                            Floors.RAISE_METHOD,
                            namespace,
                            worker.name().getBytes(StandardCharsets.UTF_8),
                            worker.floor));
            if (random.nextInt(4) == 0) {
                twins.listed.state.read(
                        new Envelope(Caller.reader().call("$range", start, "clients", namespace, 0), 1, 0),
                        new Inbox());
            }
        }
    }

    private void logOnAll(CallView call) {
        Envelope envelope = new Envelope(call, 1, ++lastTag);
        onAll(replica -> replica.state.apply(envelope, false, replica.inbox));
    }

    /** Each worker's two merges go into the same total or into different ones, of which either may come first. */
    private void sendSideBySide(int calmness) {
        List<List<CallView>> totals = List.of(new ArrayList<>(), new ArrayList<>());
        for (Worker worker : some()) {
            for (int side = 0; side < 2; side++) {
                int map = random.nextInt(2);
                totals.get(map)
                        .add(callerOf(worker, 5 * calmness)
                                .call("map", "sums" + map, "merge", "key", new long[] {random.nextInt(9)}));
            }
        }
        totals.stream().filter(merges -> !merges.isEmpty()).forEach(this::sendTotal);
    }

    private CallView contributionOf(Caller caller) {
        return caller.call(
                "allreduce", "sum" + sent.size() / 300, "reduce", 4, lastParty++ % 4, 0, "sum", new long[] {1});
    }

    private void sendTotal(List<CallView> merges) {
        sent.addAll(merges);
        List<Envelope> whole = address(merges);
        List<Envelope> members = whole.stream()
                .map(each -> new Envelope()
                        .wrap(
                                each.origin(),
                                each.tag(),
                                each.fingerprint(),
                                each.call().bytes(),
                                0,
                                each.call().argumentsOffset()))
                .toList();
        Combiner combiner =
                (merges.getFirst().type().toString().equals("map") ? LiveMap.TYPE : LiveAllreduce.TYPE).combiner();
        Partial total = combiner.of(merges.getFirst());
        merges.stream()
                .skip(1)
                .forEach(merge -> assertThat(total.absorb(combiner.of(merge))).isTrue());
        ByteWriter out = new ByteWriter();
        total.writeTo(out);
        for (Twins twins : groups) {
            GroupClocks clocks = ((StateMachine) twins.listed.state).namespaces().clocks;
            long mostCharged = Math.max(room.ceiling(), clocks.charged + Room.SLIGHT_BYTES);
            if (twins.listed.state.applyCombined(
                            CallLists.of(members), new ByteReader(out.toArray()), false, twins.listed.inbox)
                    == GroupState.Combined.RAN) {
                assertThat(clocks.charged).isLessThanOrEqualTo(mostCharged);
                // Its members pool what they have prepaid, so it may pass a ceiling that puts the first off.
                twins.oneByOne.state.allow(Room.UNLIMITED);
                whole.forEach(merge -> twins.oneByOne.state.apply(merge, false, twins.oneByOne.inbox));
                twins.oneByOne.state.allow(room);
            }
            // A total is charged as a whole, and one that ends a round parks none of its members first.
            GroupClocks others = ((StateMachine) twins.oneByOne.state).namespaces().clocks;
            others.charged = clocks.charged;
            others.overdrawn = clocks.overdrawn;
            others.nextNumber = clocks.nextNumber;
        }
    }

    private void send(List<CallView> calls) {
        sent.addAll(calls);
        List<Envelope> members = address(calls);
        for (Twins twins : groups) {
            twins.listed.state.applyAll(CallLists.of(members), false, twins.listed.inbox);
            members.forEach(member -> twins.oneByOne.state.apply(member, false, twins.oneByOne.inbox));
        }
    }

    private List<Envelope> address(List<CallView> calls) {
        return calls.stream()
                .map(call -> new Envelope(call, 1, lastTag += random.nextInt(20) == 0 && groups.size() > 1 ? 2 : 1))
                .toList();
    }

    private void retry(CallView call) {
        Envelope copy = new Envelope(call, 2, ++lastTag);
        onAll(replica -> replica.state.answerRetry(copy, replica.inbox));
    }

    /** Its answer counts the worker's records. Half the time the old run goes on, and is refused. */
    private void takeOver(Worker worker) {
        long turn = worker.turn + 1;
        worker.turn += random.nextInt(2);
        for (Twins twins : groups) {
            Envelope raise = new Envelope(
                    Caller.logged()
                            .in(namespace)
                            .call(
                                    "$range",
                                    Integer.toString(twins.listed.state.start()),
                                    Turns.RAISE,
                                    Slots.COUNT,
                                    worker.name().getBytes(StandardCharsets.UTF_8),
                                    turn,
                                    worker.floor,
                                    0),
                    1,
                    ++lastTag);
            twins.forEach(replica -> replica.state.apply(raise, false, replica.inbox));
        }
    }

    private void takeSnapshotsAcross(Runnable steps) {
        Twins twins = groups.get(random.nextInt(groups.size()));
        long before = twins.oneByOne.digest();
        GroupState.Snapshot snapshot = twins.listed.state.freeze();
        steps.run();
        assertThat(Replica.digestOf(Replica.restore(Replica.drain(snapshot)))).isEqualTo(before);
    }

    private void split() {
        Twins last = groups.getLast();
        if (groups.size() < 3) {
            int slot = (last.listed.state.start() + Slots.COUNT) / 2;
            groups.add(new Twins(
                    new Replica(last.listed.state.splitOff(slot)), new Replica(last.oneByOne.state.splitOff(slot))));
        }
    }

    private void onAll(Consumer<Replica> step) {
        groups.forEach(twins -> twins.forEach(step));
    }

    private static Map<Long, ByteBuffer> answersOf(Replica replica) {
        return replica.inbox.results.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, answer -> ByteBuffer.wrap(answer.getValue())));
    }
}
