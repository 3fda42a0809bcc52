package io.muster.bench.workload;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.Summary;
import io.muster.bench.record.Tape;
import io.muster.bench.record.Timebase;
import io.muster.bench.record.Timebase.Sighting;
import io.muster.faults.check.Finding;
import io.muster.faults.check.Rule;
import io.muster.simulation.check.Exchange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Checks the record of every call by the fault suite's rules. Unlike the checks made on the way, these compare calls of
 * different parts. The parts swap their tapes through the store, so that each judges a share of the objects.
 */
final class Recording implements BenchWorkload {
    private static final int MEETINGS = 50;
    private static final int PARTS_AT_ONCE = 4;

    private final BenchRun run;
    private final Parts fleet;
    private final Tape tape;
    private final List<Sighting> starts;

    /** Make it before the first call, and audit it after the last. */
    Recording(BenchRun run, Tape tape) {
        this.run = run;
        this.tape = tape;
        fleet = run.fleet();
        starts = sightOneInstant("start");
    }

    @Override
    public void prepare() {}

    @Override
    public void start() {}

    @Override
    public void finish() {}

    @Override
    public void audit(Summary own) {
        List<Sighting> ends = sightOneInstant("end");
        long length = ends.getFirst().after() - starts.getFirst().after();
        run.log().println("checking the record");
        int self = run.options().part();
        int parts = run.options().parts();
        // Each begins with its own number, so that they do not all call the same group at once.
        List<Integer> everyPart =
                IntStream.range(0, parts).mapToObj(i -> (self + i) % parts).toList();
        everyPart.stream().skip(1).forEach(part -> fleet.send(part, tape.take(part)));
        List<Exchange> record = everyPart.stream()
                .gather(Gatherers.mapConcurrent(PARTS_AT_ONCE, part -> {
                    Timebase timebase = new Timebase(starts.get(part), ends.get(part), length);
                    return (part == self ? tape.take(part) : fleet.receive(part))
                            .stream()
                                    .flatMap(chunk -> Tape.play(chunk, part, timebase).stream())
                                    .toList();
                }))
                .flatMap(List::stream)
                .toList();
        for (Finding finding : Rule.judgeAll(record)) {
            finding.examples()
                    .forEach(example -> run.findings().violation("not so that " + finding.check() + ": " + example));
        }
        own.add("recorded", tape.calls());
        own.add("judged", record.size());
        own.timing("doubt")
                .recordValue(Math.max(starts.get(self).width(), ends.get(self).width()) / 1000);
    }

    @Override
    public void conclude(Summary all, Findings verdict, Map<String, Object> figures) {
        if (all.sum("judged") != all.sum("recorded")) {
            verdict.violation(all.sum("recorded") + " calls were recorded, but " + all.sum("judged") + " judged");
        }
        figures.put("recorded", all.sum("recorded"));
        figures.put("clock_doubt_ms", all.millisAt("doubt", 100));
    }

    /** Each part's sighting of the opening of a barrier: of many, the one that all of them saw most sharply. */
    private List<Sighting> sightOneInstant(String topic) {
        List<List<Long>> own = new ArrayList<>();
        for (int i = 0; i < MEETINGS; i++) {
            long before = tape.now();
            fleet.meet();
            own.add(List.of(before, tape.now()));
        }
        List<Object> all = fleet.exchange(topic, own);
        return IntStream.range(0, MEETINGS)
                .mapToObj(meeting -> all.stream()
                        .map(part -> (List<?>) ((List<?>) part).get(meeting))
                        .map(pair -> new Sighting((Long) pair.get(0), (Long) pair.get(1)))
                        .toList())
                .min(Comparator.comparingLong(sightings ->
                        sightings.stream().mapToLong(Sighting::width).max().orElseThrow()))
                .orElseThrow();
    }
}
