package io.muster.objects;

import io.muster.objects.tasks.TaskSet;
import java.util.List;

/** The types that every cluster has. They hold no state, so any number of nodes and threads may share them. */
public final class BuiltInTypes {
    private BuiltInTypes() {}

    public static List<ObjectType> all() {
        return List.of(
                Counter.TYPE,
                LiveMap.TYPE,
                Latch.TYPE,
                Barrier.TYPE,
                LiveValue.TYPE,
                LiveQueue.TYPE,
                Semaphore.TYPE,
                Checkpoint.TYPE,
                TaskSet.TYPE,
                Allreduce.TYPE);
    }
}
