package io.muster.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.protocol.MalformedException;
import io.muster.server.net.Address;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PeerHelloTest {
    @Property(tries = 5000, seed = "1")
    void aDamagedHelloIsRefusedWithAReasonOrNamesTwoNodes(@ForAll char at, @ForAll byte value, @ForAll boolean cut) {
        byte[] framed = new PeerHello("cluster", 1, 300, Lane.DATA, Address.parse("[::1]:7400")).encode();
        byte[] frame = Arrays.copyOfRange(framed, Integer.BYTES, framed.length);
        frame[at % frame.length] = value;
        try {
            PeerHello hello = PeerHello.decode(frame, cut ? at % frame.length : frame.length);
            assertThat(Math.min(hello.from(), hello.to())).isNotNegative();
        } catch (MalformedException refused) {
            assertThat(refused).message().isNotBlank();
        }
    }
}
