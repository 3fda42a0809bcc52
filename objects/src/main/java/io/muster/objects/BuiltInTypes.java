package io.muster.objects;

import io.muster.objects.core.ObjectType;
import io.muster.objects.leases.LiveQueue;
import io.muster.objects.leases.LiveSemaphore;
import io.muster.objects.leases.RunCalls;
import io.muster.objects.map.LiveMap;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.objects.rendezvous.LiveBarrier;
import io.muster.objects.rendezvous.LiveLatch;
import io.muster.objects.simple.LiveCheckpoint;
import io.muster.objects.simple.LiveCounter;
import io.muster.objects.simple.LiveValue;
import io.muster.objects.tasks.TaskSet;
import java.util.List;

/** The types that every cluster has. They hold no state, so any number of nodes and threads may share them. */
public final class BuiltInTypes {
    private BuiltInTypes() {}

    public static List<ObjectType> all() {
        return List.of(
                LiveCounter.TYPE,
                LiveMap.TYPE,
                LiveLatch.TYPE,
                LiveBarrier.TYPE,
                LiveValue.TYPE,
                LiveQueue.TYPE,
                LiveSemaphore.TYPE,
                LiveCheckpoint.TYPE,
                TaskSet.TYPE,
                LiveAllreduce.TYPE,
                RunCalls.TYPE);
    }

    public static boolean onlyReads(String type, String method) {
        return all().stream()
                .anyMatch(known -> known.name().equals(type) && known.effectOf(method) == ObjectType.Effect.READS);
    }
}
