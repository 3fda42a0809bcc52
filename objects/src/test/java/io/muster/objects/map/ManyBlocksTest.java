package io.muster.objects.map;

import static io.muster.objects.core.CombinerTest.partial;
import static io.muster.objects.core.CombinerTest.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.objects.values.FakeHost;
import io.muster.objects.vectors.Pages;
import io.muster.objects.vectors.Sums;
import io.muster.protocol.ByteReader;
import io.muster.protocol.NdArray;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A block of a few bytes takes some hundreds on the heap, so what is on its way must be weighed by its blocks. */
class ManyBlocksTest {
    private static final long[] ONES = LongStream.generate(() -> 1).limit(8192).toArray();
    private static final NdArray IN_PAIRS = NdArray.from(ONES).inBlocksOf(2);

    private final FakeHost map = new FakeHost(LiveMap.TYPE);

    @Test
    void anOperandWeighsWhatAPileWillHoldForIt() {
        Partial lone = partial("merge", "k", IN_PAIRS);
        long foreseen = lone.bytes();
        lone.retain(new Pages(0));
        assertThat(lone.bytes()).isBetween(1L << 20, foreseen + foreseen / 20);
    }

    @Test
    void aMergeAllOfVeryManyBlocksGoesToItsMapAsItCame() {
        assertThat(partial("merge-all", keys(4))).isNotNull();
        assertThat(partial("merge-all", keys(5))).isNull();
        map.call("merge-all", keys(5));
        assertHoldsOnes(5);
    }

    @Test
    void aTotalOfVeryManyBlocksIsReadAKeyAtATime() {
        Partial total = partial("merge-all", keys(4));
        assertThat(total.absorb(partial("merge-all", Map.of("4", IN_PAIRS)), Pages.FRESH))
                .isTrue();
        assertThat(Merges.readCombined(new ByteReader(write(total)), Sums.PACKED)
                        .isWide())
                .isTrue();
        map.sendEncoded(Combiner.METHOD, write(total));
        assertHoldsOnes(5);
    }

    private void assertHoldsOnes(int count) {
        keys(count)
                .keySet()
                .forEach(key -> assertThat(NdArray.from(map.call("get", key)).elements())
                        .isEqualTo(ONES));
    }

    private static Map<String, NdArray> keys(int count) {
        return IntStream.range(0, count).boxed().collect(Collectors.toMap(String::valueOf, key -> IN_PAIRS));
    }
}
