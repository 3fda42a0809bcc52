package io.muster.node.relay;

import io.muster.node.tasks.TaskSources;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Frames;
import io.muster.protocol.eras.Era;
import io.muster.protocol.eras.EraRange;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Knows which era and index the result that a relay is passing on came from. */
final class RelayEras {
    private final TaskSources taskSources;
    private final Int2ObjectMap<EraRange> lastByGroup = new Int2ObjectOpenHashMap<>();
    private final Int2IntMap labelByGroup = new Int2IntOpenHashMap();
    private final Sources ofLoneCall = new Sources();
    private @Nullable EraRange range;
    private long index;

    RelayEras(TaskSources taskSources) {
        this.taskSources = taskSources;
    }

    /** As {@link EraRange#read}, but it makes an object only when the group's era or range has changed. */
    EraRange read(ByteReader in) {
        int start = in.natural();
        int end = in.natural();
        int group = in.natural();
        long term = in.varint();
        int random = in.i32();
        EraRange last = lastByGroup.get(start);
        if (last == null
                || last.end() != end
                || last.era().group() != group
                || last.era().term() != term
                || last.era().random() != random) {
            last = new EraRange(start, end, new Era(group, term, random));
            lastByGroup.put(start, last);
        }
        return last;
    }

    /** The object that {@link #read} gives for an equal range, so that ranges can be told apart by their identity. */
    EraRange intern(EraRange equal) {
        return lastByGroup.merge(equal.start(), equal, (last, next) -> last.equals(next) ? last : next);
    }

    /** Says where the next results come from. Those with no range are the relay's own. */
    void setSource(@Nullable EraRange newRange, long newIndex) {
        range = newRange;
        index = newIndex;
    }

    /** What the call's result rests on, with that of the results which its chain has held. */
    Sources gather(PendingCall call) {
        ofLoneCall.clear();
        Sources sources = call instanceof ClientChain chain ? chain.held.sources : ofLoneCall;
        if (range != null) {
            sources.add(range, index);
        }
        if (call.taskSlots != null) {
            taskSources.forEachOwning(call.taskSlots, sources::add);
            call.taskSlots = null;
        }
        return sources;
    }

    /** Groups that share a label only cost their clients more frames. */
    int labelOf(EraRange labelled) {
        int label = labelByGroup.getOrDefault(labelled.start(), -1);
        if (label < 0) {
            label = labelByGroup.size() % Frames.ERA_LABELS;
            labelByGroup.put(labelled.start(), label);
        }
        return label;
    }
}
