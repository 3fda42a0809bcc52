package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.state.core.Replies;
import org.junit.jupiter.api.Test;

class UpgradedWeightTest {
    @Test
    void smallQueuesOf040WeighNoMoreAfterAnUpgrade() {
        Replica group = new Replica().under(LogRules.VERSION_4);
        for (int queue = 0; queue < 1000; queue++) {
            group.call(Caller.generated(1, queue + 1).call("queue", "q" + queue, "put", queue));
        }
        long before = group.state.view().bytes();

        group.under(LogRules.CURRENT).state.advance(1, 1, Replies.NONE);

        assertThat(group.state.view().bytes()).isLessThanOrEqualTo(before);
    }
}
