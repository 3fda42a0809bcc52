package io.muster.client.engine.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.NdArray;
import io.muster.protocol.ValueWriter;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplicedBytesTest {
    private static final int BLOCK = 1024;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void denseAndSparseBlocksAreSentInOrderWhereverTheSocketCutsThem(boolean lends) {
        SplittableRandom random = new SplittableRandom(1);
        double[] values = new double[40 * BLOCK];
        for (int block = 0; block < values.length / BLOCK; block++) {
            int stride = new int[] {1, 3, 100}[random.nextInt(3)];
            for (int i = 0; i < BLOCK; i += stride) {
                values[block * BLOCK + i] = random.nextDouble();
            }
        }
        Object[] arguments = {"k", NdArray.of(values, values.length).inBlocksOf(BLOCK), new byte[300]};
        ByteWriter head = new ByteWriter().u8(7).text("map").text("m").text("compare-and-set");
        ValueWriter whole = new ValueWriter(head, ValueWriter.ArrayForm.PACKED);
        for (Object argument : arguments) {
            whole.write(argument);
        }

        SplicedBytes frame = new SplicedBytes(new ByteWriter().u8(7));
        frame.add(Operations.of(lends, "map", "m", "compare-and-set", arguments).encoding);
        ByteBuffer sent = ByteBuffer.allocate(frame.length());
        while (sent.position() < frame.length()) {
            int end = Math.min(frame.length(), sent.position() + 1 + random.nextInt(1 << random.nextInt(14)));
            frame.copyTo(sent.limit(end), sent.position());
        }

        assertThat(sent.array()).isEqualTo(whole.toArray());
    }
}
