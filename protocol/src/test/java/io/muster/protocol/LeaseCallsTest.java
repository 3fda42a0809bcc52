package io.muster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseCallsTest {
    @ParameterizedTest
    @CsvSource({
        "semaphore, acquire, true, false, a named client cannot hold a lease",
        "semaphore, acquire, false, true, a chain cannot hold",
        "semaphore, acquire, false, false,",
        "semaphore, release, false, true,",
        "semaphore, release, true, false, a named client cannot hold a lease",
        "queue, try-receive, true, false, a named client cannot hold a lease",
        "queue, confirm-take, true, true, a chain cannot hold",
        "queue, confirm-poll, false, false, is for named clients",
        "queue, confirm-take, true, false,",
        "turnstile, acquire, true, true,"
    })
    void nothingThatExpiresIsChainedOrReplayed(
            String type, String method, boolean isNamed, boolean isChained, String words) {
        ByteWriter out = new ByteWriter();
        if (isNamed) {
            CallHeader.step(out, 0, 0, CallHeader.NO_WAIT_LIMIT, new byte[] {'w'}, new byte[] {'k'});
        } else {
            CallHeader.generated(out, 0, 0, CallHeader.NO_WAIT_LIMIT, 1, 1, 1, 1, 0);
        }
        byte[] call = Operation.begin(out, type, "shared", method).toArray();

        String objection = LeaseCalls.objectionTo(new CallView().wrap(call, 0, call.length), isChained);
        if (words == null) {
            assertThat(objection).isNull();
        } else {
            assertThat(objection).contains(words);
        }
    }
}
