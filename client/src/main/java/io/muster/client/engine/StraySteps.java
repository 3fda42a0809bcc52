package io.muster.client.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The steps that this run has begun, and that another could take for new at a later place. A read there must count them. */
final class StraySteps {
    /** No try of these has had an outcome with its place checked, so a later try anywhere may pass for the first. */
    private final StepSet unplaced = new StepSet();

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

    void begun(Step step) {
        unplaced.add(step.object, step.hash);
        if (step.givesPlace()) {
            recent.add(new Placed(step.place, step.object, step.hash));
        }
    }

    void ended(Step step, boolean hasOutcome) {
        if (hasOutcome && (step.givesPlace() || step.hasOtherPlace)) {
            unplaced.remove(step.object, step.hash);
        }
    }

    /** A node that could not check answers with the step's own place. */
    void wasFirstBegunAt(Step step, long place) {
        step.isFromElsewhere = true;
        step.hasOtherPlace = place != step.place;
        if (step.hasOtherPlace) {
            addToItsStretch(new Placed(place, step.object, step.hash));
        }
    }

    private void addToItsStretch(Placed step) {
        byFirstStretch
                .computeIfAbsent((int) (step.place >>> Integer.SIZE), key -> new StepSet())
                .add(step.object, step.hash);
    }

    int bearingOn(String object, int stretch) {
        StepSet here = byFirstStretch.isEmpty() ? null : byFirstStretch.get(stretch);
        return unplaced.bearingOn(object) + (here == null ? 0 : here.bearingOn(object));
    }
}
