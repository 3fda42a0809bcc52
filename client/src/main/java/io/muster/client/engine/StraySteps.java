package io.muster.client.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The steps that this run has begun, and that another could take for new at a later place. A read there must count them. */
final class StraySteps {
    /** The cluster may not have heard of these, and would then take any later try for the first. */
    private final StepSet givenUp = new StepSet();

    private final Map<Integer, StepSet> byFirstStretch = new HashMap<>(0);

    /** Those since the checkpoint before the last, to which a resume goes back if the last was not saved. */
    private final List<Placed> recent = new ArrayList<>(0);

    private int beforeLastCheckpoint;

    private record Placed(long place, String object, long hash) {}

    void checkpointBegun() {
        recent.subList(0, beforeLastCheckpoint).clear();
        beforeLastCheckpoint = recent.size();
    }

    /** The run goes back to places where it has made steps, and may pass them without making those again. */
    void resumed() {
        recent.forEach(this::addToItsStretch);
        recent.clear();
        beforeLastCheckpoint = 0;
    }

    void ended(Step step, boolean hasOutcome) {
        if (hasOutcome && step.givesPlace()) {
            recent.add(new Placed(step.place, step.object, step.hash));
        }
        if (hasOutcome) {
            givenUp.remove(step.object, step.hash);
        } else {
            givenUp.add(step.object, step.hash);
        }
    }

    void wasFirstBegunAt(Step step, long place) {
        step.isFromElsewhere = true;
        addToItsStretch(new Placed(place, step.object, step.hash));
    }

    private void addToItsStretch(Placed step) {
        byFirstStretch
                .computeIfAbsent((int) (step.place >>> Integer.SIZE), key -> new StepSet())
                .add(step.object, step.hash);
    }

    int bearingOn(String object, int stretch) {
        StepSet here = byFirstStretch.isEmpty() ? null : byFirstStretch.get(stretch);
        return givenUp.bearingOn(object) + (here == null ? 0 : here.bearingOn(object));
    }
}
