package io.muster.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWriter;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ArrivingDoublesTest {
    private final Random random = new Random(8);
    private final double[] values = random.doubles(140_000).toArray();

    @Test
    void denseBlocksAreReadWhereverTheStreamIsCut() {
        byte[] reply = reply();
        ArrivingDoubles arriving = ArrivingDoubles.begin(new ByteReader(reply, 0, 100));

        for (int at = 100, count; at < reply.length; at += count) {
            count = Math.min(1 + random.nextInt(20), reply.length - at);
            assertThat(arriving.fillFrom(new ByteReader(reply, at, count))).isEqualTo(at + count == reply.length);
        }

        assertThat(arriving.result().value()).isEqualTo(values);
    }

    @Test
    void aVectorWithAnyOtherBlockIsLeftInTheStream() {
        Arrays.fill(values, 132_000, 140_000, 0);
        ByteReader stream = new ByteReader(reply(), 0, 100);

        assertThat(ArrivingDoubles.begin(stream)).isNull();
        assertThat(stream.remaining()).isEqualTo(100);
    }

    private byte[] reply() {
        ValueWriter result = new ValueWriter(new ByteWriter().u8(Status.OK.code()), ValueWriter.ArrayForm.PACKED);
        result.write(values);
        ByteWriter out = new ByteWriter();
        int begun = Frames.begin(out, Frames.REPLY);
        out.varint(1).varint(2).raw(result.toArray()).endSection(begun);
        return out.toArray();
    }
}
