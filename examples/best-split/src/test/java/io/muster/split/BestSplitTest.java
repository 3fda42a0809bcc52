package io.muster.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.split.BestSplit.Split;
import io.muster.types.TypeKit;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BestSplitTest {
    private final TypeKit<BestSplit> kit = TypeKit.of(BestSplit.class);
    private final BestSplit root = kit.proxy();

    @Test
    void aWaiterGetsTheBestOfAllOffers() {
        CompletableFuture<Split> winner = kit.callAsync(split -> split.awaitBest(3));
        assertThat(root.offer(4, 0.5, 0.2)).isTrue();
        assertThat(root.offer(1, 7.0, 0.2)).isTrue();
        assertThat(winner).isNotDone();
        assertThat(root.offer(0, 1.0, 0.1)).isFalse();
        assertThat(winner).isCompletedWithValue(new Split(1, 7.0, 0.2));
    }

    @Test
    void aGainMustBeANumber() {
        assertThatThrownBy(() -> root.offer(0, 0, Double.NaN)).hasMessageContaining("not a number");
        assertThat(root.best()).isNull();
    }
}
