package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final long NAMESPACE = 7;

    private final ScriptedHome home = new ScriptedHome(1 << 20);

    @Test
    void anAllreduceIsToldOfAPartyWhoseCallIsTooLargeToRead() {
        refuse("allreduce", runIn(NAMESPACE));
        assertThat(home.forwarded).hasSize(1);
    }

    @Test
    void nothingIsSentForAnotherTypeOrToAnotherRunsNamespace() {
        refuse("own", Role.CLIENT);
        refuse("allreduce", runIn(NAMESPACE + 1));
        assertThat(home.forwarded).isEmpty();
    }

    private Role runIn(long namespace) {
        return new Role(Role.Rank.CLIENT, new Role.Run(home.clusterId(), "run", namespace), () -> false);
    }

    private void refuse(String type, Role role) {
        ByteWriter start = new ByteWriter();
        CallHeader.generated(start, 0, NAMESPACE, CallHeader.NO_WAIT_LIMIT, 1, 1, 1, 1, 0);
        Operation.begin(start, type, "a", "allgather");
        List.of(3, 1, 0).forEach(number -> Values.write(start, number));
        start.u8(Values.BYTES).varint(40 << 20);
        byte[] refusal = home.relay.admission.refusalUnread(new ByteReader(start.toArray()), false, 40 << 20, role);
        assertThat(Status.of(refusal[0])).isEqualTo(Status.FULL);
        home.now++;
        home.relay.turn();
        home.relay.turn();
    }
}
