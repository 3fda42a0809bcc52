package io.muster.faults.load;

import io.muster.faults.record.RecordingCaller;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Shape;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends requests drawn from a list at a steady rate, whether or not the earlier ones have been answered. */
public final class Paced implements Load {
    /** Keeps a long outage from filling the recorder's memory. */
    private static final int MOST_UNANSWERED = 400_000;

    private final Semaphore room = new Semaphore(MOST_UNANSWERED);
    private final Thread pacer;
    private volatile boolean finishing;

    public Paced(List<RecordingCaller> callers, List<ModelRequest> requests, double perSecond, Dice dice) {
        pacer = Thread.ofPlatform().daemon().name("pacer").start(() -> {
            long start = System.nanoTime();
            for (long sent = 0; !finishing; ) {
                if (sent < (System.nanoTime() - start) / 1e9 * perSecond && room.tryAcquire()) {
                    callers.get((int) (sent++ % callers.size()))
                            .send(dice.pick(requests))
                            .thenRun(room::release);
                } else {
                    LockSupport.parkNanos(500_000);
                }
            }
        });
    }

    /** Two increments for each read, over enough tallies to reach nearly every group of a small cluster. */
    public static List<ModelRequest> spreadOverTallies() {
        return IntStream.range(0, 48)
                .mapToObj(Integer::toString)
                .flatMap(tally -> Stream.of(Shape.increment(tally), Shape.increment(tally), Shape.count(tally)))
                .toList();
    }

    @Override
    public void finish() throws InterruptedException {
        finishing = true;
        pacer.join();
        room.acquire(MOST_UNANSWERED);
        room.release(MOST_UNANSWERED);
    }
}
