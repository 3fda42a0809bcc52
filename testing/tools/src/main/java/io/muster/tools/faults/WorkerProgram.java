package io.muster.tools.faults;

import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import java.nio.ByteBuffer;
import java.time.Duration;

/** A named worker as a process of its own. It prints what it is told in each round. */
final class WorkerProgram {
    static final int WORKERS = 6;
    static final int ROUNDS = 400;
    static final int RUN_ME_AGAIN = 75;
    static final int NOT_SENT_IN_TIME = 76;

    private static final int ROUNDS_PER_CHECKPOINT = 7;
    private static final Duration THINKING = Duration.ofMillis(20);

    private WorkerProgram() {}

    /** Takes the nodes' addresses, a namespace's token, the worker's name, and whether it makes chains. */
    public static void main(String[] arguments) throws InterruptedException {
        // It must not outlive the suite, however that ends.
        ProcessHandle.current().parent().orElseThrow().onExit().thenRun(() -> System.exit(1));
        try (Muster muster = Muster.builder()
                .addresses(arguments[0])
                .namespace(arguments[1])
                .clientName(arguments[2])
                .build()) {
            int round = muster.resume()
                    .map(state -> ByteBuffer.wrap(state).getInt())
                    .orElse(0);
            while (round < ROUNDS) {
                play(muster, round++, Boolean.parseBoolean(arguments[3]));
                if (round % ROUNDS_PER_CHECKPOINT == 0) {
                    muster.checkpoint(
                            ByteBuffer.allocate(Integer.BYTES).putInt(round).array());
                }
            }
        } catch (OutcomeUnknownException e) {
            System.exit(RUN_ME_AGAIN);
        } catch (DidNotHappenException e) {
            if (e.status() != Status.NOT_SENT || !e.toString().contains("the deadline passed")) {
                throw e;
            }
            System.err.println(e);
            System.exit(NOT_SENT_IN_TIME);
        }
    }

    private static void play(Muster muster, int round, boolean chained) throws InterruptedException {
        long tree = muster.counter("trees").getAndIncrement();
        Thread.sleep(THINKING);
        String key = "round-" + round;
        String told = chained ? reportInAChain(muster, key, tree) : report(muster, key, tree);
        System.out.println(round + " " + tree + " " + told);
    }

    private static String report(Muster muster, String key, long tree) {
        muster.call("map", "stats", "merge", key, tree);
        long released = muster.barrier("step", WORKERS).await();
        return released + " " + muster.map("stats").get(key);
    }

    private static String reportInAChain(Muster muster, String key, long tree) {
        return muster.chain(next -> {
            next.callAsync("map", "stats", "merge", key, tree);
            return next.barrier("step", WORKERS)
                    .awaitAsync()
                    .thenCombine(next.map("stats").getAsync(key), (released, total) -> released + " " + total);
        });
    }
}
