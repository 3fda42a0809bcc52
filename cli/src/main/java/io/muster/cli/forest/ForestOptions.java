package io.muster.cli.forest;

import io.muster.cli.common.CommandFailure;
import io.muster.forest.CsvFile;
import io.muster.forest.Dataset;
import io.muster.forest.Fleet;
import io.muster.forest.Job;
import io.muster.forest.Recipe;
import io.muster.forest.SimilarLabels;
import io.muster.forest.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What to train, for both {@code demo} and {@code forest}. */
final class ForestOptions {
    private static final int MAX_WORKERS = 100_000;
    private static final int MAX_TREES = 10_000;
    private static final int MAX_DEPTH = 64;

    @Option(names = "--workers", paramLabel = "N", description = "Workers, each with its own connection. Default: 100.")
    private int workers = 100;

    @Option(
            names = "--concurrency",
            paramLabel = "C",
            description = "Runs at most this many workers at once. Default: all.")
    private int concurrency = MAX_WORKERS;

    @Option(
            names = "--abandon",
            paramLabel = "K",
            description = "This many workers die for good while they hold a task.")
    private int abandon;

    @Option(
            names = "--slow",
            paramLabel = "K",
            description = "This many workers take ten times as long over each task.")
    private int slow;

    @Option(names = "--regression", description = "Predicts a numeric label. The accuracy is then R squared.")
    private boolean regression;

    @Option(names = "--trees", paramLabel = "N", description = "Default: 60.")
    private int trees = 60;

    @Option(names = "--depth", paramLabel = "N", description = "The levels of splits in a tree. Default: 12.")
    private int depth = 12;

    @Option(names = "--seed", paramLabel = "N", description = "Decides every random choice. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--csv",
            paramLabel = "FILE",
            description = "Numeric columns under a header. Default: made-up data.")
    private @Nullable Path csv;

    @Option(names = "--label", paramLabel = "COLUMN", description = "The column of --csv to predict.")
    private @Nullable String label;

    @Option(names = "--ignore", paramLabel = "COLUMN", description = "A column of --csv to leave out. May be repeated.")
    private List<String> ignored = new ArrayList<>();

    @Option(
            names = "--similar-labels",
            paramLabel = "merge|keep",
            description =
                    "Whether labels such as Yes and yes, or 1 and 1.0, are one class. Default: they are an error.")
    private SimilarLabels similarLabels = SimilarLabels.REFUSE;

    @Option(names = "--json", description = "Prints the result as one JSON object.")
    private boolean json;

    boolean json() {
        return json;
    }

    Job job() {
        checkRange("--workers", workers, MAX_WORKERS);
        checkRange("--trees", trees, MAX_TREES);
        checkRange("--depth", depth, MAX_DEPTH);
        if ((csv == null) != (label == null || label.isBlank())) {
            throw CommandFailure.wrongUsage("--csv FILE and --label COLUMN go together");
        }
        CommandFailure.requireUsage(csv != null || ignored.isEmpty(), "--ignore needs --csv");
        try {
            return new Job(new Recipe(dataset(), trees, depth, seed), workers);
        } catch (IllegalArgumentException e) {
            throw CommandFailure.refused(String.valueOf(e.getMessage()));
        }
    }

    /** For a process that runs this many of the workers. */
    Fleet.Limits limits(int ownWorkers) {
        checkRange("--concurrency", concurrency, Integer.MAX_VALUE);
        CommandFailure.requireUsage(
                abandon >= 0 && abandon < ownWorkers,
                "--abandon must be from 0 to " + (ownWorkers - 1) + ", to leave a worker");
        CommandFailure.requireUsage(slow >= 0 && slow <= ownWorkers, "--slow must be from 0 to " + ownWorkers);
        return new Fleet.Limits(ownWorkers, concurrency, abandon, slow);
    }

    private Dataset dataset() {
        if (csv == null || label == null) {
            return regression
                    ? Dataset.forRegression(Table.syntheticNumbers(seed))
                    : Dataset.forClassification(Table.synthetic(seed));
        }
        return regression
                ? Dataset.forRegression(CsvFile.readForRegression(csv, label, ignored))
                : Dataset.forClassification(CsvFile.read(csv, label, ignored, similarLabels));
    }

    private static void checkRange(String option, int value, int max) {
        if (value < 1 || value > max) {
            throw CommandFailure.wrongUsage(option + " must be from 1 to " + max + ", not " + value);
        }
    }
}
