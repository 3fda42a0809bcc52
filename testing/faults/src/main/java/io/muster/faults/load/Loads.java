package io.muster.faults.load;

import io.muster.faults.record.Recorder;
import io.muster.faults.record.RecordingCaller;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

public final class Loads {
    /** The tally that takes half of the mixed load. */
    public static final String HOT = "hot";

    private static final int TABLES = 4;
    private static final int WORKERS = 12;
    private static final int CHAINING_WORKERS = 4;
    private static final int READS_AT_ONCE = 64;

    private Loads() {}

    /** Something for every rule: tallies at the given rate, random calls to six types, and two training runs. */
    public static Load mixed(Recorder recorder, int connections, double perSecond, Dice dice) {
        List<RecordingCaller> callers = Callers.connect(connections, number -> recorder.caller("caller-" + number));
        List<ModelRequest> hot = List.of(Shape.increment(HOT), Shape.increment(HOT), Shape.count(HOT));
        List<Load> parts = new ArrayList<>();
        parts.add(new Paced(callers, hot, perSecond / 2, dice.split()));
        parts.add(new Paced(callers, Paced.spreadOverTallies(), perSecond / 2, dice.split()));
        for (int table = 0; table < TABLES; table++) {
            parts.add(new RandomCallers(recorder, "table-" + table, dice.split()));
        }
        parts.add(new TrainingLoad(recorder, WORKERS));
        parts.add(TrainingLoad.chained(recorder, CHAINING_WORKERS));
        return () -> {
            for (Load part : parts) {
                part.finish();
            }
        };
    }

    /** Reads every object in the record once more, so that a loss shows however long ago its last use was. */
    public static List<Exchange> sweep(Recorder recorder) {
        try (RecordingCaller sweeper = recorder.caller("sweeper")) {
            return recorder.exchanges().stream()
                    .map(Exchange::request)
                    .map(Shape::lookAfter)
                    .distinct()
                    .map(sweeper::send)
                    .gather(Gatherers.windowFixed(READS_AT_ONCE))
                    .flatMap(window -> window.stream().map(CompletableFuture::join))
                    .toList();
        }
    }
}
