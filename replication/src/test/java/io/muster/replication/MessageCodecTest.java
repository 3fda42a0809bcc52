package io.muster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class MessageCodecTest {
    @Property(tries = 5000, seed = "1")
    void anyBytesAreRefusedOrMakeAMessageThatEncodesStably(@ForAll @IntRange(max = 11) int kind, @ForAll byte[] body) {
        RaftMessage message;
        try {
            message = MessageCodec.read(
                    new ByteReader(new ByteWriter().varint(3).u8(kind).raw(body).toArray()));
        } catch (MalformedException refused) {
            assertThat(refused).message().isNotBlank();
            return;
        }
        byte[] encoded = encode(message);
        assertThat(encode(MessageCodec.read(new ByteReader(encoded)))).isEqualTo(encoded);
    }

    private static byte[] encode(RaftMessage message) {
        ByteWriter out = new ByteWriter();
        MessageCodec.write(out, message);
        return out.toArray();
    }
}
