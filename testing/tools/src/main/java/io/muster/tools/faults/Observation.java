package io.muster.tools.faults;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.faults.check.Finding;
import io.muster.faults.check.Rule;
import io.muster.faults.load.Load;
import io.muster.faults.load.Loads;
import io.muster.faults.record.Recorder;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.kernel.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Records and checks the mixed load on a cluster whose faults, if any, are somebody else's doing. Calls may fail, since
 * nobody knows how bad the faults are, but the cluster must answer at the end.
 */
final class Observation {
    private Observation() {}

    static ScenarioReport run(Supplier<Muster.Builder> clients, Duration length, int connections, int rate, long seed)
            throws InterruptedException {
        try (Muster owner = clients.get().connect()) {
            Namespace namespace = owner.namespaces().create("faults-" + UUID.randomUUID(), length.plusHours(1));
            Recorder recorder = new Recorder(() -> clients.get().namespace(namespace));
            List<String> stalls = new ArrayList<>();
            try (recorder) {
                Load load = Loads.mixed(recorder, connections, rate, new Dice(seed));
                System.err.println("recording");
                Thread.sleep(length);
                load.finish();
                Loads.sweep(recorder).stream().filter(Exchange::hasFailed).forEach(read -> stalls.add(read.toString()));
                owner.namespaces().drop(namespace);
            } catch (IllegalStateException | MusterException e) {
                stalls.add(String.valueOf(e.getMessage()));
            }
            List<Exchange> record = recorder.exchanges();
            List<Finding> checks = new ArrayList<>(Rule.judgeAll(record));
            checks.add(Finding.of(Trial.PROGRESS, "the workers finish, and every object can then be read", 0, stalls));
            return ScenarioReport.of("observation", length.toSeconds(), record, Map.of(), checks);
        }
    }
}
