package io.muster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.directory.Joining;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.Layouts;
import io.muster.placement.map.Member;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.GroupStates;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Real housekeepers and real group states, on simulated time and a network that loses, delays and repeats. */
public final class FakeCluster {
    static final long TICK_MILLIS = 25;

    private record Event(long at, long number, Runnable action) {}

    final HousekeepingSettings settings = HousekeepingSettings.defaults();
    public final NavigableMap<Integer, FakeNode> nodes = new TreeMap<>();
    public final NavigableMap<Integer, FakeGroup> groups = new TreeMap<>();
    public final SplittableRandom random;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::number));
    private final Map<Long, Consumer<byte[]>> callers = new HashMap<>();
    private final Replies replies = new Replies() {
        @Override
        public void send(int origin, long tag, byte[] result) {
            callers.remove(tag).accept(result);
        }

        @Override
        public void send(int origin, long tag, long value) {
            send(origin, tag, Values.result(value));
        }
    };
    private final GroupStates states = new GroupStates(SystemTypes.all(), GroupStates.DEFAULT_FORGET_AFTER_MILLIS);
    private long nextNumber;
    public Map<String, Long> tenantQuotas = Map.of();
    public double faultRate;
    public long now;
    public long copies;
    long handOvers;
    long directoryCalls;
    public Runnable invariant = () -> {};

    public FakeCluster(int size, int zones, long seed) {
        random = new SplittableRandom(seed);
        ClusterMap genesis = Layouts.founded(size, zones);
        genesis.members().forEach(member -> nodes.put(member.id(), new FakeNode(this, member, genesis)));
        genesis.groups()
                .forEach(group -> add(new FakeGroup(
                        states.empty(group.id(), group.end()), group.target(), group.preferredPrimary())));
    }

    void add(FakeGroup group) {
        groups.put(group.id(), group);
        group.voters.forEach(node -> nodes.get(node).groups.put(group.id(), group));
    }

    public int join() {
        Member details = Layouts.member(nodes.lastKey() + 1, 0);
        Joining joined = Joining.fromResult(
                call(Joining.TYPE, Joining.METHOD, Joining.arguments(details).toArray()));
        nodes.put(joined.node(), new FakeNode(this, details, joined.map()));
        return joined.node();
    }

    /** Calls a system object as a client would, and returns the value or else the status and its message. */
    public Object call(String type, String method, Object... arguments) {
        List<Object> answer = begin(type, method, arguments);
        runUntil(() -> !answer.isEmpty());
        return answer.getFirst();
    }

    /** The list gets the call's answer when there is one. */
    public List<Object> begin(String type, String method, Object... arguments) {
        List<Object> answer = new ArrayList<>();
        runUntil(() -> directory().primary >= 0);
        execute(_ -> true, type, SystemTypes.objectOf(type), method, List.of(arguments), true, result -> {
            ByteReader in = new ByteReader(result);
            Status status = Status.of(in.u8());
            answer.add(
                    status == Status.OK
                            ? Values.read(in)
                            : status + ": " + new String(in.raw(in.remaining()), StandardCharsets.UTF_8));
        });
        return answer;
    }

    public void execute(
            IntPredicate reachable,
            String type,
            String name,
            String method,
            List<?> arguments,
            boolean logged,
            Consumer<byte[]> result) {
        ByteWriter out = new ByteWriter();
        CallHeader.unrecorded(out, logged ? CallHeader.LOGGED : 0, CallHeader.DEFAULT_NAMESPACE);
        Operation.begin(out, type, name, method);
        arguments.forEach(argument -> Values.write(out, argument));
        CallView call = new CallView().wrap(out.array(), 0, out.size());
        FakeGroup group = groups.floorEntry(Slots.of(call)).getValue();
        if (group.primary < 0 || !reachable.test(group.primary)) {
            return;
        }
        directoryCalls += group == directory() ? 1 : 0;
        callers.put(++nextNumber, result);
        if (logged) {
            group.appliedIndex++;
            group.state.apply(new Envelope(call, 0, nextNumber), false, replies);
        } else {
            group.state.read(new Envelope(call, 0, nextNumber), replies);
        }
    }

    /** How the group that owns the slot answers a read in the namespace. */
    public Status statusIn(long generation, int slot) {
        Status[] status = new Status[1];
        FakeGroup group = groups.floorEntry(slot).getValue();
        ByteWriter out = new ByteWriter();
        CallHeader.unrecorded(out, 0, CallHeader.DEFAULT_NAMESPACE);
        Operation.begin(out, Operation.RANGE_TYPE, Integer.toString(slot), "list");
        Stream.of(generation, null, 1).forEach(argument -> Values.write(out, argument));
        callers.put(++nextNumber, result -> status[0] = Status.of(result[0]));
        group.state.read(new Envelope(new CallView().wrap(out.array(), 0, out.size()), 0, nextNumber), replies);
        return status[0];
    }

    public FakeGroup directory() {
        return groups.lastEntry().getValue();
    }

    public GroupState copyOfDirectory() {
        GroupState.Snapshot snapshot = directory().state.freeze();
        GroupState.Restorer restorer = states.restorer();
        Stream.generate(snapshot::nextChunk).takeWhile(chunk -> chunk != null).forEach(restorer::add);
        return restorer.finish();
    }

    ClusterMap newestMap() {
        return nodes.values().stream()
                .map(node -> node.map)
                .max(Comparator.comparingLong(ClusterMap::version))
                .orElseThrow();
    }

    public ClusterHealth health() {
        ClusterMap map =
                call(SystemTypes.CLUSTER, "map") instanceof byte[] bytes ? ClusterMap.decode(bytes) : newestMap();
        return ClusterHealth.of(
                map,
                nodes.values().stream()
                        .filter(node -> node.up)
                        .collect(Collectors.toMap(FakeNode::id, FakeNode::replicas)));
    }

    boolean reaches(int from, int to) {
        FakeNode sender = nodes.get(from);
        FakeNode receiver = nodes.get(to);
        return sender.up && receiver.up && sender.side == receiver.side;
    }

    public void after(long millis, Runnable action) {
        events.add(new Event(now + millis, nextNumber++, action));
    }

    void unreliably(Runnable action) {
        if (random.nextDouble() >= faultRate) {
            after(1 + random.nextInt(3), action);
        }
        if (random.nextDouble() < faultRate) {
            after(random.nextInt(20_000), action);
        }
    }

    public void run(long millis) {
        for (long until = now + millis; now < until; ) {
            tick();
        }
    }

    /** Returns how long it took. */
    public long runUntil(BooleanSupplier done) {
        long start = now;
        while (!done.getAsBoolean()) {
            assertThat(now - start).as("simulated time spent waiting").isLessThan(600_000);
            tick();
        }
        return now - start;
    }

    public long runUntilHealthy() {
        long start = now;
        while (!health().isHealthy()) {
            assertThat(now - start)
                    .as("time waiting on %s", health().problems())
                    .isLessThan(600_000);
            run(500);
        }
        return now - start;
    }

    private void tick() {
        long until = now + TICK_MILLIS;
        while (!events.isEmpty() && events.peek().at() <= until) {
            now = events.peek().at();
            events.remove().action().run();
            invariant.run();
        }
        now = until;
        for (FakeGroup group : now % 100 == 0 ? groups.values() : List.<FakeGroup>of()) {
            group.elect(this::reaches);
            if (group.primary >= 0) {
                group.appliedIndex += group.state.view().millisUntilDue() <= 100 ? 1 : 0;
                group.state.advance(100, now, replies);
                nodes.get(group.primary).callsServed.merge(group.id(), group.callsPerSecond / 10, Long::sum);
            }
        }
        for (FakeNode node : nodes.values()) {
            if (node.up) {
                node.housekeeper.tick();
                node.up = !node.housekeeper.isRemoved();
            }
        }
    }
}
