package io.muster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.relay.Role;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import org.junit.jupiter.api.Test;

class NodeMethodsTest {
    @Test
    @SuppressWarnings("NullAway")
    void anUnexpectedExceptionEndsOnlyItsCall() {
        NodeMethods withoutANode = new NodeMethods(null, null);
        ByteWriter call = new ByteWriter();
        CallHeader.unrecorded(call, 0, CallHeader.DEFAULT_NAMESPACE);
        Operation.begin(call, Operation.NODE_TYPE, "self", "status");

        assertThat(Status.of(withoutANode.answer(call.toArray(), Role.CLIENT)[0]))
                .isEqualTo(Status.NO_ANSWER);
    }
}
