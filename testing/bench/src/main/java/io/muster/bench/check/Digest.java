package io.muster.bench.check;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A linear hash of vectors of one length: the digest of a sum is the sum of the digests. So one number stands for
 * everything merged into a key, and a merge that is lost, doubled or altered changes it.
 */
public final class Digest {
    /** A vector prepared for merging. */
    public record Sample(long[] values, long digest) {
        public int bytes() {
            return values.length * Long.BYTES;
        }
    }

    private final long[] weights;

    /** A round's workers all read one total, and comparing is faster than hashing. */
    private volatile @Nullable Known latest;

    private record Known(double[] values, long digest) {}

    public Digest(int length) {
        weights = LongStream.range(0, length).map(Digest::weight).toArray();
    }

    /** Odd, so that no multiple of it is 0. */
    static long weight(long position) {
        return new SplittableRandom(position).nextLong() | 1;
    }

    public Sample sample(long[] values) {
        return new Sample(values, of(values));
    }

    /** An absent key has the digest 0. A vector of another length matches nothing. */
    public long of(long @Nullable [] values) {
        if (values == null) {
            return 0;
        }
        if (values.length != weights.length) {
            return weight(~values.length);
        }
        long digest = 0;
        for (int i = 0; i < weights.length; i++) {
            digest += weights[i] * values[i];
        }
        return digest;
    }

    /** The same of doubles' bits, which tells only whether two vectors are equal. */
    public long ofBits(double @Nullable [] values) {
        if (values == null) {
            return 0;
        }
        if (values.length != weights.length) {
            return weight(~values.length);
        }
        Known known = latest;
        if (known != null && Arrays.equals(values, known.values)) {
            return known.digest;
        }
        long digest = 0;
        for (int i = 0; i < weights.length; i++) {
            long bits = Double.doubleToRawLongBits(values[i]);
            digest += weights[i] * (bits ^ bits >>> Integer.SIZE); // Or two wrong signs would cancel.
        }
        latest = new Known(values.clone(), digest);
        return digest;
    }
}
