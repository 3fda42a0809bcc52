package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.ReplicaReport;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/**
 * The stage for scripted faults: A, B and C hold one group, and A leads. Every story ends with the history and the
 * replicas checked. Run one with -Dtrace to see what happens, or with -Dstory.seed=N for other timings.
 */
abstract class Story {
    static final int GROUP = 0;
    static final int LOG_BYTES = 4096;

    /** Its objects are in the upper half of the slots, which a split takes from the group. */
    static final String TAG = tagIn(Slots.COUNT / 2, Slots.COUNT);

    static final ModelRequest ADD = ModelRequest.of("counter", TAG + "trees", "add", 1);
    static final ModelRequest GET = ModelRequest.of("counter", TAG + "trees", "get");

    final World world;
    final Cluster cluster;
    final SimulatedNetwork network;
    final Machine a;
    final Machine b;
    final Machine c;

    Story() {
        this(Long.getLong("story.seed", 1));
    }

    Story(long seed) {
        world = new World(seed, System.getProperty("trace") == null ? null : System.out::println);
        cluster = new Cluster(world, setup());
        network = cluster.network();
        a = cluster.machineOf(0);
        b = cluster.machineOf(Math.min(1, cluster.members().size() - 1));
        c = cluster.machineOf(Math.min(2, cluster.members().size() - 1)); // The last again, if there are too few.
        untilHealthy();
    }

    static String tagIn(int startSlot, int endSlot) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> "{" + i + "}")
                .filter(tag -> Slots.ofName(tag) >= startSlot && Slots.ofName(tag) < endSlot)
                .findFirst()
                .orElseThrow();
    }

    Setup setup() {
        return new Setup(3).groups(1, 3).logBytes(LOG_BYTES);
    }

    @AfterEach
    void everyPromiseWasKept() {
        cluster.liveClients().forEach(SimulatedClient::checkThatItLosesNoItem);
        cluster.history().check();
        cluster.compareReplicas();
    }

    /** A client that goes to another node when it has to. */
    SimulatedClient clientOf(Machine home) {
        return cluster.connect(
                "client", cluster.builder().addresses(home.address()).preferGivenAddresses(), null);
    }

    SimulatedClient clientOnlyOf(Machine home) {
        return cluster.connect(
                "client", cluster.builder().addresses(home.address()).pinned(), null);
    }

    SimulatedClient clientNamed(String name, Machine home) {
        return cluster.connect(
                name,
                cluster.builder().clientName(name).addresses(home.address()).preferGivenAddresses(),
                null);
    }

    Answer send(ModelRequest request) {
        return cluster.connect("client", null).call(request);
    }

    ModelResult call(ModelRequest request) {
        return resultOf(send(request));
    }

    void add(int times) {
        SimulatedClient client = cluster.connect("client", null);
        IntStream.range(0, times).forEach(_ -> resultOf(client.call(ADD)));
    }

    /** The call happens, and the connection breaks with the reply in it. */
    Answer callAndLoseTheReply(SimulatedClient client, ModelRequest request) {
        resultOf(client.call(GET));
        client.socket().stallReplies(100 * MILLISECOND);
        Answer answer = client.call(request);
        assertNoAnswerFor(50 * MILLISECOND, answer);
        client.socket().sever();
        return answer;
    }

    /** Adds for as long as the client lives. */
    SimulatedClient keepAdding(long pause) {
        SimulatedClient client = cluster.connect("adder", null);
        keepAdding(client, pause);
        return client;
    }

    private void keepAdding(SimulatedClient client, long pause) {
        client.call(ADD).then(result -> {
            assertThat(result.isOk()).as("%s", result).isTrue();
            client.process().after(pause, () -> keepAdding(client, pause));
        });
    }

    ModelResult resultOf(Answer answer) {
        world.runUntil(answer::isGiven, MINUTE);
        return answer.result();
    }

    <T> T valueOf(CompletableFuture<T> call) {
        assertThat(world.runUntil(call::isDone, MINUTE)).as("answered in time").isTrue();
        return call.join();
    }

    void assertReturns(Answer answer, Object value) {
        assertThat(resultOf(answer)).isEqualTo(ModelResult.ok(value));
    }

    void assertNoAnswerFor(long duration, Answer... answers) {
        world.runFor(duration);
        assertThat(answers).noneMatch(Answer::isGiven);
    }

    void within(long limit, BooleanSupplier goal) {
        assertThat(world.pollUntil(goal, MILLISECOND / 2, limit))
                .as("reached in time")
                .isTrue();
    }

    void untilHealthy() {
        world.pollUntil(() -> cluster.health().isHealthy(), 50 * MILLISECOND, 2 * MINUTE);
        assertThat(cluster.health().problems()).as(this::describeReplicas).isEmpty();
    }

    String describeReplicas() {
        return Stream.concat(
                        cluster.newestMap().groups().stream(),
                        cluster.members().stream()
                                .flatMap(machine -> machine.replicas().stream().map(one -> machine + " " + one)))
                .map(String::valueOf)
                .collect(Collectors.joining("\n"));
    }

    /** Runs to the end of the event in which the machine next reaches the moment. */
    void until(Machine machine, Moment moment) {
        boolean[] reached = {false};
        cluster.onMoment((where, what) -> reached[0] |= where.equals(machine) && what == moment);
        assertThat(world.runUntil(() -> reached[0], MINUTE))
                .as("%s at %s", moment, machine)
                .isTrue();
    }

    long timesReached(Moment moment) {
        return world.tally().of(moment.description());
    }

    static long bytesOn(Machine machine) {
        return machine.replicas().stream().mapToLong(ReplicaReport::bytes).sum();
    }

    ReplicaReport replicaOn(Machine machine) {
        return machine.replica(GROUP).orElseThrow();
    }

    /** Of the group that holds the stories' objects now. */
    Machine primary() {
        within(10 * SECOND, () -> cluster.health().primaryOf(groupOfObjects()) >= 0);
        return cluster.machineOf(cluster.health().primaryOf(groupOfObjects()));
    }

    int groupOfObjects() {
        return cluster.newestMap().groupOwning(Slots.ofName(TAG)).id();
    }

    void restart(Machine machine) {
        machine.crash();
        machine.start();
    }

    void wipe(Machine machine) {
        machine.crash();
        machine.drive().disk().wipe();
    }

    /** Adds three nodes and drains the founders, so that the group splits and every part of it moves. */
    List<Machine> replaceEveryNode() {
        List<Machine> newcomers =
                Stream.generate(cluster.operator()::join).limit(3).toList();
        within(MINUTE, cluster.operator()::isIdle);
        List.of(a, b, c).forEach(cluster.operator()::drain);
        return newcomers;
    }

    void untilFoundersHaveLeft() {
        assertThat(world.pollUntil(
                        () -> !a.isMember() && !b.isMember() && !c.isMember(), 100 * MILLISECOND, 2 * MINUTE))
                .isTrue();
    }
}
