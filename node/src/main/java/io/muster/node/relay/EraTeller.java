package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.eras.EraRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells one client what its results rest on. It names each era once, and says nothing while results come from one entry. */
final class EraTeller {
    private @Nullable EraRange[] byLabel = {};
    private int lastCount;
    private int lastLabel;
    private long lastIndex;

    /** As {@link Connection#touch}. */
    long touch(int depth) {
        return depth == 0 ? lastIndex : byLabel.length;
    }

    void tell(List<CallResult.Source> sources, ByteWriter out) {
        if (sources.size() == lastCount && (lastCount == 0 || (lastCount == 1 && wasLast(sources.getFirst())))) {
            return;
        }

        lastCount = sources.size();
        int begun = Frames.begin(out, Frames.REACHED);
        for (int i = 0; i < lastCount; i++) {
            CallResult.Source source = sources.get(i);
            lastLabel = source.label();
            lastIndex = source.index();
            name(lastLabel, source.range(), out).varint(lastIndex);
        }
        out.endSection(begun);
    }

    private boolean wasLast(CallResult.Source source) {
        return source.index() == lastIndex && standsFor(lastLabel, source.range());
    }

    /** A chain's results can be from two eras of one group, so a label may change its meaning within a frame. */
    private ByteWriter name(int label, EraRange range, ByteWriter out) {
        if (label >= byLabel.length) {
            byLabel = Arrays.copyOf(byLabel, label + 1);
        }
        if (standsFor(label, range)) {
            return out.varint(2L * label);
        }
        byLabel[label] = range;
        return range.write(out.varint(2L * label + 1));
    }

    private boolean standsFor(int label, EraRange range) {
        return Objects.equals(range, byLabel[label]);
    }
}
