package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WaitersOverQuotaTest {
    private static final long NAMESPACE = 7;

    private final Replica group = new Replica();
    private long sequence;

    @ParameterizedTest
    @CsvSource({"queue, put", "value, set"})
    void aShortCallPassesOnlyWhileItHasAWaiterToRelease(String type, String method) {
        long waiter = group.send(
                type.equals("queue")
                        ? next().call(type, "x", "receive", new byte[16])
                        : next().call(type, "x", "await"));
        group.call(Caller.logged().call("$range", "0", "over-quota", (Object) new long[] {NAMESPACE}));

        assertThat(group.call(next().call(type, "x", method, (Object) new byte[1000])))
                .isEqualTo(Status.FULL);
        assertThat(group.under(LogRules.VERSION_7).call(next().call(type, "x", method, 1)))
                .isEqualTo(Status.FULL);
        assertThat(group.answer(waiter)).isEqualTo(Inbox.WAITING);

        assertThat(group.under(LogRules.CURRENT).call(next().call(type, "x", method, 1)))
                .isNotEqualTo(Status.FULL);
        assertThat(group.answer(waiter)).isNotEqualTo(Inbox.WAITING).isNotInstanceOf(Status.class);

        assertThat(group.call(next().call(type, "x", method, new byte[100]))).isEqualTo(Status.FULL);
    }

    private Caller next() {
        return Caller.generated(1, ++sequence).in(NAMESPACE);
    }
}
