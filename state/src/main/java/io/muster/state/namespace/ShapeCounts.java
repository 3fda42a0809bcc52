package io.muster.state.namespace;

import io.muster.objects.map.KeyShapes.Effect;
import io.muster.objects.values.Key;
import io.muster.protocol.Layout;
import io.muster.state.core.Hashes;
import io.muster.state.namespace.MapShapes.ClashVisitor;
import io.muster.state.namespace.MapShapes.Writes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How many of each batch's writes to a map give each shape to each key. It keeps only fingerprints of keys, in the room that
 * each staged write has for {@link io.muster.objects.core.Forecast#bytesToCheck}.
 */
final class ShapeCounts {
    private static final int MEAN_BUCKET_LIMIT = 32;

    private Bucket[] buckets = {new Bucket()};
    private long size;

    private record Use(long batch, @Nullable Layout layout, boolean merges) {}

    private record Count(Use use, int writes) {}

    void add(Writes writes) {
        change(writes, 1);
    }

    void remove(Writes writes) {
        change(writes, -1);
        if (buckets.length > 1 && size < (long) MEAN_BUCKET_LIMIT / 4 * buckets.length) {
            spreadOver(Integer.highestOneBit((int) Math.max(1, 2 * size / MEAN_BUCKET_LIMIT)));
        }
    }

    void forEachClash(Key key, @Nullable Layout layout, boolean merges, ClashVisitor visitor) {
        long fingerprint = Hashes.of(key);
        Bucket bucket = bucketOf(fingerprint);
        for (int i = 0; i < bucket.keys.length; i++) {
            if (bucket.keys[i] == fingerprint) {
                Use other = bucket.counts[i].use;
                if ((merges || other.merges) && !Objects.equals(other.layout, layout)) {
                    visitor.visit(key, other.batch, merges && other.merges);
                }
            }
        }
    }

    private void change(Writes writes, int by) {
        Map<Count, Count> shared = new HashMap<>();
        writes.forEach((key, layout, effect) -> {
            long fingerprint = Hashes.of(key);
            Use use = new Use(writes.batch, layout, effect == Effect.MERGE);
            Bucket bucket = bucketOf(fingerprint);
            int place = bucket.find(fingerprint, use);
            Count count = shared.computeIfAbsent(
                    new Count(use, by + (place < 0 ? 0 : bucket.counts[place].writes)), same -> same);
            if (place < 0) {
                bucket.append(fingerprint, count);
                size++;
                growIfCrowded();
            } else if (count.writes == 0) {
                bucket.remove(place);
                size--;
            } else {
                bucket.counts[place] = count;
            }
        });
    }

    private Bucket bucketOf(long fingerprint) {
        return buckets[(int) fingerprint & (buckets.length - 1)];
    }

    private void growIfCrowded() {
        if (size > (long) MEAN_BUCKET_LIMIT * buckets.length) {
            spreadOver(2 * buckets.length);
        }
    }

    /** Each old bucket is emptied at once, so the keys are never all held twice. */
    private void spreadOver(int count) {
        Bucket[] old = buckets;
        buckets = new Bucket[count];
        Arrays.setAll(buckets, _ -> new Bucket());
        for (Bucket bucket : old) {
            for (int i = 0; i < bucket.keys.length; i++) {
                bucketOf(bucket.keys[i]).append(bucket.keys[i], bucket.counts[i]);
            }
            bucket.resize(0);
        }
    }

    private static final class Bucket {
        long[] keys = {};
        Count[] counts = {};

        int find(long key, Use use) {
            for (int i = 0; i < keys.length; i++) {
                if (keys[i] == key && counts[i].use.equals(use)) {
                    return i;
                }
            }
            return -1;
        }

        void append(long key, Count count) {
            resize(keys.length + 1);
            keys[keys.length - 1] = key;
            counts[keys.length - 1] = count;
        }

        void remove(int place) {
            keys[place] = keys[keys.length - 1];
            counts[place] = counts[keys.length - 1];
            resize(keys.length - 1);
        }

        private void resize(int length) {
            keys = Arrays.copyOf(keys, length);
            counts = Arrays.copyOf(counts, length);
        }
    }
}
