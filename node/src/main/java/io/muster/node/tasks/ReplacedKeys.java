package io.muster.node.tasks;

import io.muster.objects.map.KeyShapes;
import io.muster.objects.map.KeyShapes.Effect;
import io.muster.objects.values.Key;
import io.muster.protocol.Layout;
import io.muster.state.apply.CheckedKeys;
import io.muster.state.core.Hashes;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Follows the shapes of keys through a batch's writes to a map in which it both merges and replaces. A key that is followed takes many
 * times its bytes, so many keys are shared out among several passes.
 */
final class ReplacedKeys<W> {
    private static final int BYTES_PER_REPLACED_KEY = 320;
    private static final int BYTES_PER_MERGED_KEY = 112;
    private static final int LEAST_BYTES_PER_PASS = 2 << 20;

    private final List<W> writes;
    private final Function<W, KeyShapes> shapesOf;
    private final Map<W, CheckedKeys> checked;

    private long replacedBytes;
    private long mergedBytes;
    private long mergedKeys;
    private @Nullable Layout lastMerged;

    /** Unless they do, the keys that are only merged into need not be followed. */
    private boolean mergesDiffer;

    private @Nullable String mismatch;

    /**
     * @param writes in the order in which they will be made
     * @param checked gets an entry for each merge
     */
    ReplacedKeys(List<W> writes, Function<W, KeyShapes> shapesOf, Map<W, CheckedKeys> checked) {
        this.writes = writes;
        this.shapesOf = shapesOf;
        this.checked = checked;
    }

    /** Returns why a merge cannot follow the earlier writes, or null. A pass may take half as much as they do, which bounds the passes too. */
    @Nullable
    String check(long bytesOfWrites) {
        writes.forEach(write -> shapesOf.apply(write).forEach(this::weigh, (key, _) -> weigh(key, null, Effect.SET)));
        long bytesPerPass = Math.max(LEAST_BYTES_PER_PASS, bytesOfWrites / 2);
        mergesDiffer = mergesDiffer && MergedShapes.mayDiffer(this::merges, mergedKeys, bytesPerPass);
        long passes = 1 + (replacedBytes + (mergesDiffer ? mergedBytes : 0)) / bytesPerPass;
        for (int pass = 0; pass < passes && mismatch == null; pass++) {
            new Pass(pass, passes).run();
        }
        return mismatch;
    }

    /** One at a time, since a total is encoded to be read. */
    private Iterator<KeyShapes> merges() {
        return writes.stream().map(shapesOf).filter(KeyShapes::merges).iterator();
    }

    private void weigh(Key key, @Nullable Layout layout, Effect effect) {
        if (effect == Effect.MERGE) {
            mergesDiffer |= lastMerged != null && !lastMerged.equals(layout);
            lastMerged = layout;
            mergedKeys++;
            mergedBytes += BYTES_PER_MERGED_KEY + key.length();
        } else {
            replacedBytes += BYTES_PER_REPLACED_KEY + 2L * key.length();
        }
    }

    private void refuse(String key, @Nullable Layout given, String held) {
        mismatch = "cannot merge " + given + " into key '" + key + "', to which an earlier write gives " + held;
    }

    private final class Pass {
        private final int number;
        private final long passes;
        private final Set<String> everReplaced = new HashSet<>();
        private Map<String, PossibleShapes> replaced = new HashMap<>();
        private Map<String, @Nullable Layout> onlyMerged = new HashMap<>();
        private boolean isDeleted;
        private int placeInWrite;

        Pass(int number, long passes) {
            this.number = number;
            this.passes = passes;
        }

        void run() {
            writes.stream()
                    .map(shapesOf)
                    .filter(shapes -> !shapes.merges())
                    .forEach(shapes -> shapes.forEach((key, _, _) -> expect(key), (key, _) -> expect(key)));
            writes.forEach(this::follow);
        }

        private boolean covers(Key key) {
            return passes == 1 || Math.floorMod(Hashes.of(key), passes) == number;
        }

        private void expect(Key key) {
            if (covers(key)) {
                everReplaced.add(key.toString());
            }
        }

        private void follow(W write) {
            KeyShapes shapes = shapesOf.apply(write);
            if (shapes.deletesMap()) {
                isDeleted = true;
                replaced = new HashMap<>();
                onlyMerged = new HashMap<>();
            } else if (shapes.merges()) {
                followMerge(shapes, checked.computeIfAbsent(write, _ -> new CheckedKeys(isDeleted, new BitSet(0))));
            } else {
                shapes.forEach(this::set, this::remove);
            }
        }

        private void set(Key key, @Nullable Layout layout, Effect effect) {
            if (covers(key)) {
                shapesAt(key.toString()).write(layout, effect);
            }
        }

        private void remove(Key key, boolean isCertain) {
            if (covers(key)) {
                shapesAt(key.toString()).remove(isCertain);
            }
        }

        private void followMerge(KeyShapes shapes, CheckedKeys keys) {
            placeInWrite = 0;
            shapes.forEach((key, layout, _) -> {
                if (mismatch == null && covers(key) && merge(key.toString(), layout) && !isDeleted) {
                    keys.replaced().set(placeInWrite);
                }
                placeInWrite++;
            });
        }

        /** Returns whether it need not fit what the map holds now. */
        private boolean merge(String key, @Nullable Layout given) {
            if (!everReplaced.contains(key)) {
                Layout earlier = mergesDiffer ? onlyMerged.putIfAbsent(key, given) : null;
                if (earlier != null && !earlier.equals(given)) {
                    refuse(key, given, earlier.toString());
                }
                return false;
            }
            PossibleShapes held = shapesAt(key);
            boolean mayFit = held.mayTake(given);
            if (!mayFit && !held.mayBeUnchanged()) {
                refuse(key, given, held.describe());
            }
            held.write(given, Effect.MERGE);
            return mayFit;
        }

        private PossibleShapes shapesAt(String key) {
            return replaced.computeIfAbsent(key, _ -> new PossibleShapes(isDeleted));
        }
    }
}
