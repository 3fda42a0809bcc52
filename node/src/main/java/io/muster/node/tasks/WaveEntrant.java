package io.muster.node.tasks;

import io.muster.node.pile.Adders;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A batch that asks to join a wave. Exactly one of {@link #addTo} and {@link #drop} is called. */
sealed interface WaveEntrant {
    List<WorkerCall> members();

    /** {@code then} runs on any thread. */
    void addTo(PiledWrites sums, Adders threads, Runnable then);

    void drop();

    long bytes();

    /** Small attempts, which were added up as they were read. */
    record Summed(List<WorkerCall> members, PiledWrites writes) implements WaveEntrant {
        @Override
        public void addTo(PiledWrites sums, Adders threads, Runnable then) {
            threads.execute(Math.min(sums.bytes(), writes.bytes()), () -> {
                sums.takeOver(writes);
                then.run();
            });
        }

        @Override
        public void drop() {
            writes.free();
        }

        @Override
        public long bytes() {
            return writes.bytes();
        }
    }

    /** One large attempt, whose bytes are lent until {@code free} is run. */
    record Lent(List<WorkerCall> members, List<AttemptWrite> writes, Runnable free) implements WaveEntrant {
        private static final int BYTES_PER_THREAD = 512 << 10;

        @Override
        public void addTo(PiledWrites sums, Adders threads, Runnable then) {
            AtomicInteger unadded = new AtomicInteger(writes.size());
            for (int from = 0, to = 0; from < writes.size(); from = to) {
                long bytes = 0;
                while (to < writes.size() && bytes < BYTES_PER_THREAD) {
                    bytes += writes.get(to++).length();
                }
                List<AttemptWrite> some = writes.subList(from, to);
                threads.execute(bytes, () -> {
                    sums.add(some);
                    if (unadded.addAndGet(-some.size()) == 0) {
                        free.run();
                        then.run();
                    }
                });
            }
        }

        @Override
        public void drop() {
            free.run();
        }

        @Override
        public long bytes() {
            return writes.stream().mapToLong(AttemptWrite::length).sum();
        }
    }
}
