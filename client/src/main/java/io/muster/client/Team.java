package io.muster.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.muster.protocol.TaskCalls;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.IntFunction;

/**
 * Workers that hold the parts of some data between them, and go through levels with one task for each part. Each worker has
 * a handle of its own, which keeps its parts, and runs one level at a time.
 *
 * <pre>{@code
 * Team<Rows> team = muster.team("fit", 64, 1);
 * for (int level = 0; level < 20; level++) {
 *     team.level(level).run(task -> task.map("sums").merge("all", count(team.part(task, Rows::load))));
 * }
 * }</pre>
 *
 * @param <P> a loaded part
 */
public final class Team<P> {
    private final Caller caller;
    private final String name;
    private final int parts;
    private final LoadedParts<P> held;

    Team(Caller caller, String name, int parts, int room) {
        if (parts < 1 || parts > TaskCalls.MAX_TEAM_PARTS) {
            throw new IllegalArgumentException("a team has 1 to " + TaskCalls.MAX_TEAM_PARTS + " parts, not " + parts);
        }
        if (room < 1 || room > TaskCalls.MAX_BATCH) {
            throw new IllegalArgumentException(
                    "a worker has room for 1 to " + TaskCalls.MAX_BATCH + " parts, not " + room);
        }
        this.caller = caller;
        this.name = name;
        this.parts = parts;
        held = new LoadedParts<>(room, caller.engine()::nanoTime);
    }

    /** The set with one task for each part. Number the levels from 0, with no gaps. */
    public Tasks level(int number) {
        if (number < 0) {
            throw new IllegalArgumentException("levels are numbered from 0, so there is no level " + number);
        }
        return new Tasks(caller, name + "/" + number, parts, () -> held.begin(number));
    }

    /** The task's part. Unless the worker holds it, it is loaded and kept. */
    public P part(Task task, IntFunction<P> load) {
        return partAsync(task, index -> completedFuture(load.apply(index))).join();
    }

    public CompletableFuture<P> partAsync(Task task, IntFunction<? extends CompletionStage<P>> load) {
        P part = held.use(task.index());
        if (part != null) {
            return completedFuture(part);
        }
        long began = held.beginLoad();
        return load.apply(task.index())
                .thenApply(
                        loaded -> held.keep(task.index(), Objects.requireNonNull(loaded, "the load gave null"), began))
                .toCompletableFuture();
    }

    /** The parts that this worker holds, by their numbers. */
    public Map<Integer, P> held() {
        return held.copy();
    }

    /** Whether the worker's last run ended before it saw its level done. */
    public boolean hasLeft() {
        return held.hasLeft();
    }
}
