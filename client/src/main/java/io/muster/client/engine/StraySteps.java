package io.muster.client.engine;

import java.util.HashMap;
import java.util.Map;

/** The steps that this run has begun, and that another could take for new at a later place. A read there must count them. */
final class StraySteps {
    /** The cluster may not have heard of these, and would then take any later try for the first. */
    private final StepSet givenUp = new StepSet();

    private final Map<Integer, StepSet> byFirstStretch = new HashMap<>(0);

    void ended(Step step, boolean hasOutcome) {
        if (hasOutcome) {
            givenUp.remove(step.object, step.hash);
        } else {
            givenUp.add(step.object, step.hash);
        }
    }

    void wasFirstBegunAt(Step step, long place) {
        step.isFromElsewhere = true;
        byFirstStretch
                .computeIfAbsent((int) (place >>> Integer.SIZE), key -> new StepSet())
                .add(step.object, step.hash);
    }

    int bearingOn(String object, int stretch) {
        StepSet here = byFirstStretch.isEmpty() ? null : byFirstStretch.get(stretch);
        return givenUp.bearingOn(object) + (here == null ? 0 : here.bearingOn(object));
    }
}
