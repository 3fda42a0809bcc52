package io.muster.protocol.eras;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The latest era and index that answers have come from, for each slot. Nodes that boot from snapshots of their disks
 * cannot tell that from a power cut, but whoever keeps this can. Not thread-safe.
 */
public final class SeenEras {
    private static final int ENDS_KEPT = 256;

    /** It follows the slots of all objects. No checkpoint rests on it. */
    private static final int DIRECTORY_SLOT = 1 << 20;

    /** Each entry holds up to the next one's slot, and is null where nothing has been seen. */
    private final NavigableMap<Integer, @Nullable Seen> bySlot = new TreeMap<>();

    /** Those that are still the latest in all their slots. */
    private final Map<EraRange, Seen> whole = new HashMap<>();

    private final Map<EraQuestion.Pair, Long> ends = new LinkedHashMap<>();

    /** The end of the widest range that a result has come from, by its start. The index 0 only names an era. */
    private final NavigableMap<Integer, Integer> used = new TreeMap<>();

    /** The highest index that answers have come from in one era and range. */
    public final class Seen {
        private final EraRange range;
        private long index;
        private boolean isWhole = true;

        private Seen(EraRange range, long index) {
            this.range = range;
            reach(index);
        }

        /** A quick {@link #note} of the same range. False, with no effect, once another is the later in any of its slots. */
        public boolean reach(long reached) {
            if (isWhole && reached > index) {
                if (index == 0) {
                    used.merge(range.start(), range.end(), Math::max);
                }
                index = reached;
            }
            return isWhole;
        }
    }

    /** Takes note of where an answer came from and returns null, or returns what must be asked before it may be used. */
    public @Nullable EraQuestion note(EraRange range, long index) {
        Seen known = whole.get(range);
        if (known != null && known.reach(index)) {
            return null;
        }
        cutAt(range.start());
        cutAt(range.end());
        Seen fresh = new Seen(range, index);
        Map<Integer, @Nullable Seen> pieces = bySlot.subMap(range.start(), range.end());
        for (Map.Entry<Integer, @Nullable Seen> piece : pieces.entrySet()) {
            EraQuestion question = questionAbout(piece.getKey(), piece.getValue(), fresh);
            if (question != null) {
                return question;
            }
        }
        whole.put(range, fresh);
        pieces.replaceAll((slot, kept) -> laterOf(kept, fresh));
        return null;
    }

    /** The start and the end of each run of slots that results have come from, in rising order. */
    public List<Integer> usedSlots() {
        List<Integer> bounds = new ArrayList<>();
        used.forEach((start, end) -> {
            if (bounds.isEmpty() || bounds.get(bounds.size() - 1) < start) {
                bounds.addAll(List.of(start, end));
            } else {
                bounds.add(Math.max(bounds.remove(bounds.size() - 1), end));
            }
        });
        return bounds;
    }

    /** The latest ranges in the {@linkplain #usedSlots used slots}, in rising order and without the directory's. */
    public List<EraRange> usedRanges() {
        List<EraRange> ranges = new ArrayList<>();
        int usedUpTo = 0;
        for (Map.Entry<Integer, @Nullable Seen> piece :
                bySlot.headMap(DIRECTORY_SLOT).entrySet()) {
            usedUpTo = Math.max(usedUpTo, used.getOrDefault(piece.getKey(), 0));
            Seen seen = piece.getValue();
            if (seen != null
                    && piece.getKey() < usedUpTo
                    && (ranges.isEmpty() || !ranges.get(ranges.size() - 1).equals(seen.range))) {
                ranges.add(seen.range);
            }
        }
        return ranges;
    }

    /** Null unless the range has been noted, and is the latest in all its slots. */
    public @Nullable Seen latest(EraRange range) {
        return whole.get(range);
    }

    /** Takes the answer to a question: the index at which the earlier era ended. */
    public void learn(EraQuestion.Pair eras, long end) {
        ends.put(eras, end);
        if (ends.size() > ENDS_KEPT) {
            ends.remove(ends.keySet().iterator().next());
        }
    }

    /** The latest that has been seen in the slot, if any has. */
    public @Nullable Era eraAt(int slot) {
        Map.Entry<Integer, @Nullable Seen> piece = bySlot.floorEntry(slot);
        Seen seen = piece == null ? null : piece.getValue();
        return seen == null ? null : seen.range.era();
    }

    /** Those that are the latest in some slot. */
    public Set<Era> eras() {
        return bySlot.values().stream()
                .filter(Objects::nonNull)
                .map(seen -> seen.range.era())
                .collect(Collectors.toSet());
    }

    public void forget(Era era) {
        bySlot.replaceAll((slot, seen) -> {
            if (seen == null || !seen.range.era().equals(era)) {
                return seen;
            }
            outdate(seen.range);
            return null;
        });
    }

    private void cutAt(int slot) {
        Map.Entry<Integer, @Nullable Seen> below = bySlot.floorEntry(slot);
        bySlot.put(slot, below == null ? null : below.getValue());
    }

    /** An answer can be overtaken by one from the next primary, so either may be the earlier. */
    private @Nullable EraQuestion questionAbout(int slot, @Nullable Seen kept, Seen fresh) {
        if (kept == null || kept.range.era().equals(fresh.range.era())) {
            return null;
        }
        boolean isLate = fresh.range.isBefore(kept.range);
        Seen earlier = isLate ? fresh : kept;
        EraRange later = (isLate ? kept : fresh).range;
        if (earlier.range.era().equals(later.previous()) && earlier.index <= later.previousEnd()) {
            return null;
        }
        var eras = new EraQuestion.Pair(earlier.range.era(), later.era());
        return earlier.index <= ends.getOrDefault(eras, -1L) ? null : new EraQuestion(slot, eras, earlier.index);
    }

    private void outdate(EraRange range) {
        Seen outdated = whole.remove(range);
        if (outdated != null) {
            outdated.isWhole = false;
        }
    }

    private Seen laterOf(@Nullable Seen kept, Seen fresh) {
        if (kept == null) {
            return fresh;
        } else if (kept.range.isBefore(fresh.range)) {
            outdate(kept.range);
            return fresh;
        }
        outdate(fresh.range);
        if (kept.range.equals(fresh.range)) {
            kept.index = Math.max(kept.index, fresh.index);
        }
        return kept;
    }
}
