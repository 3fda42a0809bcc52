package io.muster.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChainedCallsTest {
    private final ChainedCalls chained = new ChainedCalls();

    @Test
    void aBrokenChainsCallIsNotTakenForTheLaterOneThatGotItsNumber() {
        CallView neverBegun = send("ada#1", 5);
        CallView later = send("ada#2", 7);

        assertThat(chained.identityOf(neverBegun)).isEqualTo("ada#1");
        assertThat(chained.identityOf(later)).isEqualTo("ada#2");
    }

    @Test
    void aRerunOfABrokenChainDoesNotTakeTheNumberBackFromAnEqualCall() {
        send("ada#1", 5);
        CallView later = send("ada#2", 5);
        send("ada#1", 5);

        assertThat(chained.identityOf(later)).isEqualTo("ada#2");
    }

    @Test
    void aNamesakeInAnotherNamespaceDoesNotChangeWhichCallIsTheLater() {
        chained.made("namesake", 7, List.of("ada#2"));
        send("ada#1", 5);
        CallView later = send("ada#2", 5);

        assertThat(chained.identityOf(later)).isEqualTo("ada#2");
    }

    private CallView send(String identity, long amount) {
        ByteWriter call = new ByteWriter();
        CallHeader.numbered(
                call,
                0,
                CallHeader.DEFAULT_NAMESPACE,
                CallHeader.NO_WAIT_LIMIT,
                "ada".getBytes(UTF_8),
                new CallNumber(1, 1, 1, false, 0));
        Operation.begin(call, "counter", "trees", "add");
        Values.write(call, amount);
        chained.made("ada", CallHeader.DEFAULT_NAMESPACE, List.of(identity));
        chained.sent(
                "ada",
                new ByteWriter()
                        .i32(0)
                        .u8(Frames.CHAIN)
                        .varint(1)
                        .i32(call.size())
                        .raw(call.toArray())
                        .toArray());
        return new CallView().wrap(call.toArray(), 0, call.size());
    }
}
