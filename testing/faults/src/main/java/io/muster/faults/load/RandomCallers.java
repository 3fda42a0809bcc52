package io.muster.faults.load;

import io.muster.faults.record.Recorder;
import io.muster.faults.record.RecordingCaller;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.workload.RandomRequests;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * A few callers that make random calls to the same few objects. They move on to fresh objects now and then, and after
 * any call of unknown outcome, so that the search for a linearization stays short.
 */
public final class RandomCallers implements Load {
    private static final int CALLERS = 4;
    private static final int CALLS_PER_SITTING = 600;
    private static final long LONGEST_WAIT_MILLIS = 100;
    private static final long PAUSE_NANOS = 5_000_000;

    private final String name;
    private final Dice dice;
    private final List<Thread> threads;
    private RandomRequests requests;
    private int sitting;
    private int callsLeft = CALLS_PER_SITTING;
    private volatile boolean finishing;

    public RandomCallers(Recorder recorder, String name, Dice dice) {
        this.name = name;
        this.dice = dice;
        requests = new RandomRequests(dice.split());
        threads = IntStream.range(0, CALLERS)
                .mapToObj(identity -> recorder.caller(name + "-seat-" + identity))
                .map(caller -> Thread.startVirtualThread(() -> play(caller)))
                .toList();
    }

    @Override
    public void finish() throws InterruptedException {
        finishing = true;
        for (Thread thread : threads) {
            thread.join();
        }
    }

    private void play(RecordingCaller caller) {
        while (!finishing) {
            if (caller.call(next()).isUnknown()) {
                moveOn();
            }
            LockSupport.parkNanos(PAUSE_NANOS);
        }
    }

    private synchronized ModelRequest next() {
        if (callsLeft-- == 0) {
            moveOn();
        }
        ModelRequest drawn = requests.next();
        return new ModelRequest(
                drawn.type(),
                name + "/" + sitting + "/" + drawn.name(),
                drawn.method(),
                drawn.arguments(),
                drawn.isWait() ? dice.nextLong(LONGEST_WAIT_MILLIS) : drawn.waitLimitMillis());
    }

    private synchronized void moveOn() {
        requests = new RandomRequests(dice.split());
        sitting++;
        callsLeft = CALLS_PER_SITTING;
    }
}
