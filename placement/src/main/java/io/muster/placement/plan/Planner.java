package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.HousekeepingSettings;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the cluster does next: give up dead nodes, split groups, place them, start moves, balance primaries. All
 * that matters is in the map, so the directory's next primary carries on with a new planner. It does no I/O, and a
 * large plan is worked out over several steps.
 */
public final class Planner {
    /** How long placement waits for splits that make no progress, as those of a group that cannot serve or lacks room do not. */
    private static final long SPLIT_PATIENCE_MILLIS = 5_000;

    /** Orders, and the version of the map that they were made from. */
    public record Decision(long basis, List<Directive> orders) {}

    private final HousekeepingSettings settings;
    private final Suspicions suspicions;
    private final Balancer balancer;
    private final IntFunction<List<Integer>> watchersOf;
    private final Moves moves;
    private final Inventory inventory;
    private final Refitting refitting;
    private @Nullable Draft draft;
    private long rosterVersion;
    private long rosterChangedAt;
    private int groupCount;
    private long splitProgressAt;
    private long idleVersion;
    /** The intentions are those of a {@link Stage} that another will follow. */
    private boolean isStageUnderWay;

    private long stageProgressAt;

    public Planner(
            HousekeepingSettings settings,
            Suspicions suspicions,
            Balancer balancer,
            Inventory inventory,
            IntFunction<List<Integer>> watchersOf) {
        this.settings = settings;
        this.suspicions = suspicions;
        this.balancer = balancer;
        this.watchersOf = watchersOf;
        this.inventory = inventory;
        moves = new Moves(settings, inventory);
        refitting = new Refitting(settings, inventory);
    }

    /** Whether the next step should come soon. */
    public boolean isDrafting() {
        return draft != null;
    }

    public @Nullable Decision step(ClusterMap map, long now) {
        noteChanges(map, now);
        if (draft != null) {
            if (!draft.advance()) {
                return null;
            }
            Decision placed = new Decision(draft.basis(), draft.orders());
            isStageUnderWay = !draft.isFinal();
            stageProgressAt = now;
            draft = null;
            return placed;
        }
        List<Directive> orders = nextOrders(map, now);
        return orders.isEmpty() ? null : new Decision(map.version(), orders);
    }

    private void noteChanges(ClusterMap map, long now) {
        if (map.header().rosterVersion() != rosterVersion) {
            rosterVersion = map.header().rosterVersion();
            draft = null;
            isStageUnderWay = false;
            // Only a change that brings work restarts the wait: a removal does not.
            if (map.members().stream().anyMatch(member -> member.isLive() && member.changedAt() == rosterVersion)) {
                rosterChangedAt = now;
            }
        }
        if (map.groups().size() != groupCount) {
            groupCount = map.groups().size();
            splitProgressAt = now;
        }
    }

    private List<Directive> nextOrders(ClusterMap map, long now) {
        NavigableMap<Integer, Long> suspects = suspicions.suspects(watchersOf, map, now);
        List<Integer> overdue = suspicions.overdue(suspects, map, now);
        if (!overdue.isEmpty()) {
            return overdue.stream()
                    .map(node -> Directive.of(Directive.Kind.GIVE_UP, node))
                    .toList();
        }
        isStageUnderWay &= now - stageProgressAt < Moves.STALLED_MILLIS
                && !map.groups().stream().allMatch(GroupPlacement::isInPlace);
        if (isStageUnderWay) {
            List<Directive> due = moves.due(map, suspects.keySet(), now);
            stageProgressAt = due.isEmpty() ? stageProgressAt : now;
            return due;
        }
        if (!map.header().planned()) {
            return now - rosterChangedAt < settings.settleMillis() ? List.of() : splitOrDraft(map, now);
        }
        if (map.version() != idleVersion && !map.isSettled()) {
            return moves.due(map, suspects.keySet(), now);
        }
        idleVersion = map.version();
        List<Directive> refit = suspects.isEmpty() ? refitting.step(map, now) : List.of();
        return refit.isEmpty() ? balancer.swaps(map, suspects.keySet(), now) : refit;
    }

    /** Splits come first, since they move no data and let the moves be small. */
    private List<Directive> splitOrDraft(ClusterMap map, long now) {
        Stage stage = Stage.next(map);
        List<Directive> splits = Splits.due(map, stage);
        if (!splits.isEmpty()) {
            splitProgressAt = now;
        } else if (now - splitProgressAt >= SPLIT_PATIENCE_MILLIS
                || map.groups().stream().allMatch(group -> group.splitAt() == GroupPlacement.NONE)) {
            draft = new Draft(map, stage, inventory.sizes(), true);
        }
        return splits;
    }
}
