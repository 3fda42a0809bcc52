package io.muster.client;

import io.muster.client.engine.TaskHistory;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which tasks one loop asks for. */
interface Wishes {
    /** The last arguments of a claim of so many tasks. */
    List<@Nullable Object> forClaim(int batch);

    void granted(long[] tasks);

    void did(int task);

    /** The loop has ended. */
    void giveBack();

    /** For a loop that is of no team: the tasks that its client did in its last set of this size. */
    final class SameAsBefore implements Wishes {
        private final TaskHistory history;
        private final TaskHistory.Trail trail;
        private final int count;
        private long @Nullable [] hint;

        SameAsBefore(TaskHistory history, String set, int count) {
            this.history = history;
            this.count = count;
            trail = history.take(set, count);
        }

        @Override
        public List<@Nullable Object> forClaim(int batch) {
            hint = trail.hint(batch);
            return Collections.<@Nullable Object>singletonList(hint);
        }

        @Override
        public void granted(long[] tasks) {
            trail.granted(hint, tasks);
        }

        @Override
        public void did(int task) {
            trail.did(task);
        }

        @Override
        public void giveBack() {
            history.giveBack(trail, count);
        }
    }
}
