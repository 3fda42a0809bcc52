package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallView;
import io.muster.state.core.Room;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.records.Envelope;
import io.muster.state.records.SpareBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;

@Tag("slow")
class CallListTest {
    private static final int WORKERS = 150;

    private final Replica listed = new Replica();
    private final Replica oneByOne = new Replica();
    private long lastTag;

    /** Members repeat, lag, differ in namespace, turn and limit, and meet full nodes and deleted objects. */
    @Property(tries = 30, seed = "1")
    void aListDoesJustWhatItsCallsDoOneByOne(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 2; step < 60; step++) {
            Function<Caller, CallView> operation = operation(random);
            List<Envelope> calls = new ArrayList<>();
            for (int count = 2 + random.nextInt(WORKERS); count > 0; count--) {
                calls.add(new Envelope(operation.apply(caller(random, step)), 1, ++lastTag));
            }
            boolean full = random.nextInt(10) == 0;
            long millis = random.nextInt(3);
            for (Replica replica : List.of(listed, oneByOne)) {
                replica.state.allow(full ? new Room(0, 0, 100, false) : Room.UNLIMITED);
                replica.pass(millis);
            }

            listed.state.applyAll(CallLists.of(calls), full, listed.inbox);
            calls.forEach(call -> oneByOne.state.apply(call, full, oneByOne.inbox));
        }
        assertThat(listed.inbox.results).containsExactlyInAnyOrderEntriesOf(oneByOne.inbox.results);
        assertThat(listed.digest()).isEqualTo(oneByOne.digest());
        assertThat(listed.state.view().bytes() - oneByOne.state.view().bytes())
                .isBetween(0L, 2 * CrowdTest.MOST_BYTES_PER_ROW * WORKERS);
        assertThat(bytesOfSeparateRecords(listed)).isEqualTo(bytesOfSeparateRecords(oneByOne));
    }

    /** A shortage of room gives each worker its own records. */
    private static long bytesOfSeparateRecords(Replica replica) {
        GroupNamespaces namespaces = (GroupNamespaces)
                assertThat(replica.state).extracting("namespaces").actual();
        for (NamespaceState space : List.copyOf(namespaces.all())) {
            namespaces.change(space.generation).clients.onShortOfRoom();
        }
        return replica.state.view().bytes()
                - namespaces.all().stream()
                        .mapToLong(space -> SpareBytes.of(space.clients))
                        .sum();
    }

    private static Caller caller(SplittableRandom random, int step) {
        int worker = random.nextInt(WORKERS);
        int number = step - (random.nextInt(20) == 0 ? 1 : 0);
        Caller caller = switch (random.nextInt(20)) {
            case 0 -> Caller.step("w" + worker, "s" + number);
            case 1 -> random.nextBoolean() ? Caller.reader() : Caller.logged();
            case 2, 3, 4 -> Caller.generated(worker, number).floor(number - 1);
            case 5 -> Caller.numbered("w" + worker, number, 0);
            default -> Caller.numbered("w" + worker, number, 1).floor(Math.max(1, number / 20 * 20));
        };
        caller = random.nextInt(30) == 0 ? caller.in(1) : caller;
        return random.nextInt(10) == 0 ? caller.limit(random.nextInt(4)) : caller;
    }

    private static Function<Caller, CallView> operation(SplittableRandom random) {
        String value = "v".repeat(random.nextInt(100));
        return switch (random.nextInt(10)) {
            case 0, 1 -> caller -> caller.add("indices");
            case 2, 3 -> caller -> caller.await("step", 40);
            case 4, 5 -> caller -> caller.call("map", "stats", "get", "key");
            case 6 -> caller -> caller.call("map", "stats", "put", "key", value);
            case 7 -> caller -> caller.call("counter", "indices", "delete");
            case 8 -> caller -> caller.call("map", "indices", "size");
            default -> caller -> caller.call("barrier", "step", "delete");
        };
    }
}
