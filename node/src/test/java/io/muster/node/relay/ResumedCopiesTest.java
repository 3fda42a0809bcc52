package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import org.junit.jupiter.api.Test;

class ResumedCopiesTest {
    @Test
    void aCopyThatIsPutOffGoesBackToItsClientOnlyIfItHasWaited() {
        PendingCall copy = ScriptedHome.callOf(new byte[] {CallHeader.EXTEND | CallHeader.RETRY});
        assertThat(ResumedCopies.onReply(copy, Status.LATER)).isNull();

        assertThat(ResumedCopies.onReply(copy, Status.PARKED)).isNull();

        assertThat(copy.bytes).as("no further sending sets the limit").containsExactly(CallHeader.RETRY);
        assertThat(ResumedCopies.onReply(copy, Status.LATER)).startsWith(Status.LATER.code());
    }
}
