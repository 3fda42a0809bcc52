package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A named client whose program is chains of random calls, many of which break. It is run again from the start, now and
 * then beside the run before. The history does all the checking.
 */
final class RandomChains implements Workload {
    private static final int MOST_RUNS = 4;

    private final Cluster cluster;
    private final @Nullable Namespace namespace;
    private final String name;
    private final RandomRequests requests;
    private final long meanPause;
    private final Dice dice;
    private final double impatience;
    private final List<Chain> program = new ArrayList<>();
    private final List<SimulatedClient> runs = new ArrayList<>();
    private final Map<SimulatedClient, Chain> leftInDoubt = new HashMap<>();
    private long nextNumber = 1;
    private boolean finishing;

    private record Chain(List<List<ModelRequest>> stages, List<String> identities) {
        boolean beginsLike(Chain other) {
            List<ModelRequest> own = stages.getFirst();
            List<ModelRequest> others = other.stages.getFirst();
            return IntStream.range(0, Math.min(own.size(), others.size()))
                    .anyMatch(i ->
                            own.get(i).withWaitLimit(0).equals(others.get(i).withWaitLimit(0)));
        }
    }

    RandomChains(Cluster cluster, @Nullable Namespace namespace, String name, RandomRequests requests, long meanPause) {
        this.cluster = cluster;
        this.namespace = namespace;
        this.name = name;
        this.requests = requests;
        this.meanPause = meanPause;
        dice = cluster.world().newDice();
        impatience = dice.chance(0.5) ? 0 : 0.3;
        launch();
    }

    private void launch() {
        SimulatedClient run = cluster.connectAs(name, namespace);
        runs.add(run);
        play(run, 0);
    }

    private void play(SimulatedClient run, int place) {
        if (place == program.size()) {
            if (finishing) {
                run.kill();
                return;
            }
            program.add(draw());
        }
        // It has the numbers of the one left in doubt, so an equal call is that one's retry, and may get its record.
        Chain inDoubt = leftInDoubt.get(run);
        Chain chain = inDoubt != null && program.get(place).beginsLike(inDoubt) ? inDoubt : program.get(place);
        Muster view = !finishing && dice.chance(impatience)
                ? run.muster().withDeadline(Duration.ofMillis(dice.spread(2, 500)))
                : run.muster();
        ModelRequest first = chain.stages.getFirst().getFirst();
        Answer answer = first.isTake()
                ? run.call(first, view, chain.identities.getFirst())
                : run.chain(chain.stages, view, chain.identities);
        answer.then(result -> {
            int next = result.status().outcome() == Status.Outcome.UNKNOWN && !result.saysNamespaceIsGone()
                    ? place
                    : place + 1;
            if (result.saysNamespaceIsGone()) {
                leftInDoubt.putIfAbsent(run, chain);
            }
            boolean catchingUp = next > place && next < program.size();
            run.process().after(catchingUp ? 0 : dice.nextLong(2 * meanPause), () -> play(run, next));
        });
        if (runs.size() < MOST_RUNS && dice.chance(0.03)) {
            run.process().after(dice.spread(1, 50 * MILLISECOND), () -> runAgain(run));
        }
    }

    private void runAgain(SimulatedClient earlier) {
        if (!finishing) {
            cluster.world().count(earlier, "chains run again");
            if (dice.chance(0.6)) {
                earlier.kill();
            }
            launch();
        }
    }

    /** No chain can hold a take, so that is made alone. */
    private Chain draw() {
        ModelRequest lone = requests.next();
        if (lone.isTake()) {
            ModelRequest take = lone.isWait() ? lone.withWaitLimit(dice.spread(1, 500) - 1) : lone;
            return new Chain(List.of(List.of(take)), List.of(name + "#" + nextNumber++));
        }
        long limit = dice.chance(0.02) ? CallHeader.NO_WAIT_LIMIT : dice.spread(1, 500) - 1;
        boolean lengthy = dice.chance(0.1); // Its node sends the first replies before it has ended.
        List<ModelRequest> calls = Stream.generate(requests::next)
                .filter(request -> !request.isTake() && !(lengthy && request.isWait()))
                .limit(lengthy ? 30 : dice.between(1, 5))
                .map(request -> request.isWait() ? request.withWaitLimit(limit) : request)
                .toList();
        List<String> identities = LongStream.range(nextNumber, nextNumber + calls.size())
                .mapToObj(number -> name + "#" + number)
                .toList();
        nextNumber += calls.size();
        List<List<ModelRequest>> stages = new ArrayList<>();
        List<List<String>> stageIdentities = new ArrayList<>();
        double sideBySideChance = dice.oneOf(0, 5, 9) / 10.0;
        for (int from = 0, to = 1; to <= calls.size(); to++) {
            if (to == calls.size()
                    || calls.get(to - 1).isWait()
                    || calls.get(to).isWait()
                    || !dice.chance(sideBySideChance)) {
                stages.add(calls.subList(from, to));
                stageIdentities.add(identities.subList(from, to));
                from = to;
            }
        }
        cluster.history()
                .chained(namespace == null ? CallHeader.DEFAULT_NAMESPACE : namespace.generation(), stageIdentities);
        return new Chain(stages, identities);
    }

    @Override
    public void finish() {
        finishing = true;
    }

    @Override
    public boolean isFinished() {
        return runs.stream().noneMatch(run -> run.process().isAlive());
    }
}
