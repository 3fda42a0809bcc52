package io.muster.simulation.cluster;

import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelResult;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The result that a simulated client's call will have. */
public final class Answer {
    private final Object question;
    private @Nullable ModelResult result;
    private Consumer<ModelResult> next = _ -> {};

    Answer(Object question) {
        this.question = question;
    }

    public boolean isGiven() {
        return result != null;
    }

    public ModelResult result() {
        if (result == null) {
            throw new Violation("no answer to " + question);
        }
        return result;
    }

    /** Says what the client does next. Call it before time moves on. */
    public void then(Consumer<ModelResult> next) {
        this.next = next;
    }

    void give(ModelResult given) {
        result = given;
        next.accept(given);
    }
}
