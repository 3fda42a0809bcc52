package io.muster.node.tasks;

import io.muster.node.pile.Adders;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The writes of a worker's call of {@code stage}. */
record BatchWrites(PiledWrites writes, Adders adders) {
    /** Nodes cut one part in different ways, so each staging of it needs names of its own for its pieces. */
    static long firstTurnOf(int part, long random) {
        return ((long) part << 15 | random >>> 49) << 36;
    }

    void add(List<AttemptWrite> more) {
        writes.add(more);
    }

    void release() {
        writes.free();
    }

    void stage(
            BatcherPort port,
            List<?> unusedHelpers,
            Upload.Label label,
            long firstTurn,
            @Nullable Void unused,
            Runnable stuck,
            Consumer<Stager> then) {
        Stager stager = new Stager(port, label.set(), label.batch(), label.worker(), stuck);
        stager.stageAll(writes, firstTurn, adders, () -> then.accept(stager));
    }
}
