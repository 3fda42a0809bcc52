package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TenantPaceTest {
    private static final long QUOTA = 8 << 20;

    private final TenantPace pace = new TenantPace();

    @Test
    void aBurstStopsAtAnEighthOfTheQuotaAndASecondTakesAboutAllOfIt() {
        assertThat(IntStream.range(0, 1000)
                        .filter(_ -> admits("vision-", 64 << 10, 0))
                        .count())
                .isBetween(16L, 17L);
        assertThat(IntStream.rangeClosed(1, 1000)
                        .filter(millis -> admits("vision-", 64 << 10, millis))
                        .count())
                .isBetween(126L, 130L);
    }

    @Test
    void aCallLongerThanTheQuotaPassesAndHoldsUpOnlyItsTenantsLongCalls() {
        assertThat(admits("vision-", 16 << 20, 0)).isTrue();

        assertThat(admits("vision-", 1000, 1000)).isFalse();
        assertThat(admits("vision-", 100, 1000)).isTrue();
        assertThat(admits("speech-", 1000, 1000)).isTrue();
        assertThat(admits("vision-", 1000, 2000)).isTrue();
    }

    private boolean admits(String prefix, int bytes, long millis) {
        ByteWriter out = new ByteWriter();
        CallHeader.generated(out, 0, 7, CallHeader.NO_WAIT_LIMIT, 1, 1, 1, 1, 0);
        Values.write(Operation.begin(out, "value", "v", "set"), new byte[bytes]);
        return pace.admits(new CallView().wrap(out.array(), 0, out.size()), prefix, QUOTA, millis);
    }
}
