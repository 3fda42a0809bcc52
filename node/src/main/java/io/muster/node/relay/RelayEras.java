package io.muster.node.relay;

import io.muster.node.tasks.TaskSources;
import io.muster.protocol.Frames;
import io.muster.protocol.eras.EraRange;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names the entries that a relay's results rest on. */
final class RelayEras {
    private final TaskSources taskSources;

    /** Equal ranges share one object, so that a session can tell at a glance whether its client has been told of one. */
    private final Int2ObjectMap<CallResult.Source> knownByGroup = new Int2ObjectOpenHashMap<>();

    RelayEras(TaskSources taskSources) {
        this.taskSources = taskSources;
    }

    /** A result with no range rests on no entry. */
    List<CallResult.Source> sourcesOf(@Nullable EraRange range, long index) {
        return range == null ? List.of() : List.of(sourceOf(range, index));
    }

    /** For a call of tasks or turns that has touched these slots. */
    CallResult withTaskSources(CallResult result, int[] slots, boolean namesOnlyEras) {
        List<CallResult.Source> sources = new ArrayList<>(result.sources);
        taskSources.forEachOwning(slots, (range, index) -> sources.add(sourceOf(range, namesOnlyEras ? 0 : index)));
        return new CallResult(result.bytes, result.offset, result.length, sources);
    }

    /** The era of the group's latest answer to the node, for a client that has been shown none of its entries. */
    List<CallResult.Source> beginningOf(int group) {
        List<CallResult.Source> sources = new ArrayList<>();
        taskSources.forEachOwning(new int[] {group}, (range, _) -> sources.add(sourceOf(range, 0)));
        return sources;
    }

    /** The ranges of these groups' latest answers to the node. */
    List<EraRange> latestOf(int[] groups) {
        List<EraRange> ranges = new ArrayList<>(groups.length);
        taskSources.forEachOwning(groups, (range, _) -> ranges.add(range));
        return ranges;
    }

    /** Groups that share a label only cost their clients more frames. */
    CallResult.Source sourceOf(EraRange range, long index) {
        CallResult.Source known = knownByGroup.get(range.start());
        if (known != null && known.range().equals(range)) {
            return new CallResult.Source(known.range(), known.label(), index);
        }
        int label = known == null ? knownByGroup.size() % Frames.ERA_LABELS : known.label();
        var source = new CallResult.Source(range, label, index);
        knownByGroup.put(range.start(), source);
        return source;
    }
}
