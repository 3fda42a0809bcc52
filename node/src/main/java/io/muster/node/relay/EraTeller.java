package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.eras.EraRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Tells one client what its results rest on. It names each era once, and says nothing while results come from one entry. */
final class EraTeller {
    private final RelayEras eras;
    private @Nullable EraRange[] byLabel = {};
    private int lastCount;
    private @Nullable EraRange lastRange;
    private long lastIndex;

    EraTeller(RelayEras eras) {
        this.eras = eras;
    }

    void tell(Sources sources, ByteWriter out) {
        if (hasJustTold(sources)) {
            return;
        }
        lastCount = sources.size();
        int begun = Frames.begin(out, Frames.REACHED);
        for (int i = 0; i < lastCount; i++) {
            lastRange = sources.rangeAt(i);
            lastIndex = sources.indexAt(i);
            name(lastRange, out).varint(lastIndex);
        }
        out.endSection(begun);
    }

    private boolean hasJustTold(Sources sources) {
        return sources.size() == lastCount
                && (lastCount == 0
                        || (lastCount == 1
                                && sources.indexAt(0) == lastIndex
                                && sources.rangeAt(0).equals(lastRange)));
    }

    /** A chain's results can be from two eras of one group, so a label may change its meaning within a frame. */
    private ByteWriter name(EraRange range, ByteWriter out) {
        int label = eras.labelOf(range);
        if (label >= byLabel.length) {
            byLabel = Arrays.copyOf(byLabel, label + 1);
        }
        if (range.equals(byLabel[label])) {
            return out.varint(2L * label);
        }
        byLabel[label] = range;
        return range.write(out.varint(2L * label + 1));
    }
}
