package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Time.MILLISECOND;
import static io.muster.simulation.kernel.Time.MINUTE;
import static io.muster.simulation.kernel.Time.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.group.Group;
import io.muster.node.relay.OwnCall;
import io.muster.placement.ClusterHealth;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.Request;
import io.muster.simulation.model.Result;
import io.muster.state.Envelope;
import io.muster.state.Replies;
import io.muster.state.Slots;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Adds to the counters through every node after a disaster. Each counter must go on from the newest value that a running
 * replica held, or from a later one, and then count every add once.
 */
final class CounterTraffic {
    private static final long PAUSE = 100 * MILLISECOND;

    private final ForceStory story;
    private final Dice dice;
    private final long step;
    private final List<Counter> counters;
    private final Map<Machine, SimulatedClient> clients = new LinkedHashMap<>();
    private final List<Machine> unknown;
    private boolean adding = true;

    /** The step is above every value so far, so that of two histories the later has the greater values. */
    CounterTraffic(ForceStory story, long step, Map<String, Long> greatest) {
        this.story = story;
        this.step = step;
        dice = story.world.newDice();
        unknown = story.cluster.members().stream()
                .filter(Predicate.not(story::isKnownToARunningNode))
                .toList();
        counters = ForceStory.COUNTERS.stream()
                .map(name -> new Counter(name, requireNonNull(greatest.get(name))))
                .toList();
        keepAdding();
    }

    void requireAtLeast(String name, long value) {
        Counter counter = counters.get(ForceStory.COUNTERS.indexOf(name));
        counter.least = Math.max(counter.least, value);
        counter.heldByItsGroup = true;
    }

    /** Only a group whose every copy, or majority of voters, is on absent nodes may wait for them. */
    void assertHeldCountersAreServed() {
        assertServed(counters.stream()
                .filter(counter -> hasACopy(counter) && !lacksAMajority(counter))
                .toList());
    }

    void assertEveryCounterIsServed() {
        assertServed(counters);
    }

    /** Ends the traffic of a cluster that serves. */
    void assertEveryAddCountedOnce() {
        assertEveryCounterIsServed();
        adding = false;
        story.within(MINUTE, () -> clients.values().stream().noneMatch(SimulatedClient::awaitsAnswers));
        for (Counter counter : counters) {
            long last = counter.answers.last();
            assertThat(counter.answers)
                    .as("the answers of %s", counter)
                    .containsExactlyElementsOf(
                            LongStream.iterate(counter.answers.first(), n -> n <= last, n -> n + step)
                                    .boxed()
                                    .toList());
            assertThat(counter.answers.first() - step)
                    .as("the start of %s", counter)
                    .isBetween(counter.least, counter.most);
            for (Machine node : nodes()) {
                Answer read = clientOf(node).call(Request.of("counter", counter.name, "get"));
                assertThat(story.resultOf(read))
                        .as("%s through %s", counter, node)
                        .isEqualTo(Result.ok(last));
            }
        }
    }

    /** Kills the clients, and returns the most that each counter may hold. */
    Map<String, Long> abandon() {
        adding = false;
        clients.values().forEach(SimulatedClient::kill);
        Map<String, Long> greatest = new LinkedHashMap<>();
        counters.forEach(counter -> greatest.put(counter.name, counter.most + counter.sent * step));
        return greatest;
    }

    private void assertServed(List<Counter> wanted) {
        Map<String, Answer> reads = new LinkedHashMap<>();
        wanted.forEach(counter -> nodes().forEach(node -> reads.put(counter + " through " + node, counter.read(node))));
        story.world.pollUntil(() -> reads.values().stream().allMatch(Answer::isGiven), PAUSE, 5 * SECOND);
        reads.values().removeIf(Answer::isGiven);
        assertThat(reads.keySet())
                .as(() -> "not served by\n" + story.describeReplicas())
                .isEmpty();
        wanted.forEach(counter -> counter.add(dice.pick(nodes())));
        story.within(MINUTE, () -> wanted.stream().noneMatch(counter -> counter.answers.isEmpty()));
    }

    private boolean hasACopy(Counter counter) {
        return counter.heldByItsGroup || replicasHolding(counter.name).findAny().isPresent();
    }

    private boolean lacksAMajority(Counter counter) {
        ClusterHealth health = story.cluster.health();
        return replicasHolding(counter.name)
                .map(replica -> health.votersOf(replica.id()))
                .anyMatch(voters -> 2 * voters.stream().filter(this::isRunning).count() <= voters.size());
    }

    private boolean isRunning(int node) {
        return story.cluster.machineOf(node).running() != null;
    }

    private void keepAdding() {
        if (adding) {
            nodes().forEach(node -> dice.pick(counters).add(node));
            story.world.after(dice.nextLong(2 * PAUSE), this::keepAdding);
        }
    }

    private List<Machine> nodes() {
        return story.cluster.members().stream()
                .filter(machine ->
                        machine.running() != null && story.cluster.newestMap().member(machine.id()) != null)
                .toList();
    }

    /** A node that the force forgets must stop, so its client may go elsewhere for its answers. */
    private SimulatedClient clientOf(Machine node) {
        return clients.computeIfAbsent(node, unknown.contains(node) ? story::clientOf : story::clientOnlyOf);
    }

    /** Looks into the replicas, since a stuck one answers no call. It is 0 if none has the counter's slot. */
    private long newestHeld(String name) {
        return replicasHolding(name)
                .mapToLong(replica -> valueIn(replica, name))
                .max()
                .orElse(0);
    }

    /** A copy from before a split is overwritten if another replica of the parent has a later one. */
    private boolean isHeldByItsGroup(String name) {
        int slot = Slots.ofName(name);
        return replicasHolding(name)
                .anyMatch(holder -> replicas()
                        .noneMatch(other ->
                                other.id() == holder.id() && other.state().end() <= slot));
    }

    private Stream<Group> replicasHolding(String name) {
        int slot = Slots.ofName(name);
        return replicas()
                .filter(replica ->
                        replica.id() <= slot && slot < replica.state().end());
    }

    private Stream<Group> replicas() {
        return story.cluster.members().stream()
                .map(Machine::running)
                .filter(Objects::nonNull)
                .flatMap(running -> running.node().replicas().stream())
                .filter(Group::hasState);
    }

    private static long valueIn(Group replica, String name) {
        byte[] get = new OwnCall("counter", name, "get", List.of(), false)
                .write(new ByteWriter())
                .toArray();
        List<Long> values = new ArrayList<>();
        replica.state().read(new Envelope(new CallView().wrap(get, 0, get.length), 0, 0), new Replies() {
            @Override
            public void send(int origin, long tag, byte[] result) {
                values.add(Result.decode(result).number());
            }

            @Override
            public void send(int origin, long tag, long value) {
                values.add(value);
            }
        });
        return values.getFirst();
    }

    private final class Counter {
        final String name;
        final long most;
        final NavigableSet<Long> answers = new TreeSet<>();
        final Set<Machine> addingThrough = new HashSet<>();
        boolean heldByItsGroup;
        long least;
        long newestSeen;
        int sent;

        Counter(String name, long most) {
            this.name = name;
            this.most = most;
            least = Math.max(1, newestHeld(name));
            heldByItsGroup = isHeldByItsGroup(name);
        }

        void add(Machine node) {
            if (addingThrough.add(node)) {
                sent++;
                long before = Math.max(least, newestSeen);
                clientOf(node).call(Request.of("counter", name, "add", step)).then(result -> {
                    addingThrough.remove(node);
                    check(result, before + step, node);
                    assertThat(answers.add(result.number()))
                            .as("%s gave %s once", this, result)
                            .isTrue();
                });
            }
        }

        Answer read(Machine node) {
            long before = Math.max(least, newestSeen);
            Answer answer = clientOf(node).call(Request.of("counter", name, "get"));
            answer.then(result -> check(result, before, node));
            return answer;
        }

        private void check(Result result, long atLeast, Machine node) {
            assertThat(result.isOk())
                    .as("%s through %s: %s", this, node, result)
                    .isTrue();
            assertThat(result.number())
                    .as(() -> this + " through " + node + "\n" + story.describeReplicas())
                    .isBetween(Math.max(1, atLeast), most + sent * step);
            newestSeen = Math.max(newestSeen, result.number());
        }

        @Override
        public String toString() {
            return "slot " + Slots.ofName(name);
        }
    }
}
