package io.muster.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Counts wrong answers and failed calls, and keeps the first few of each. Thread-safe. */
public final class Findings {
    private static final int EXAMPLES_OF_EACH = 5;

    private final List<String> examples = new ArrayList<>();
    private long violations;
    private long failed;

    public synchronized void violation(String description) {
        if (violations++ < EXAMPLES_OF_EACH) {
            examples.add("violation: " + description);
        }
    }

    /** A call that was refused, or whose outcome is unknown. */
    public synchronized void failure(Throwable failure) {
        if (failed++ < EXAMPLES_OF_EACH) {
            @Nullable Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            examples.add("failed: " + cause);
        }
    }

    public synchronized long violations() {
        return violations;
    }

    public synchronized long failed() {
        return failed;
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }
}
