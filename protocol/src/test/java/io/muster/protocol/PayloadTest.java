package io.muster.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PayloadTest {
    private final Random random = new Random(1);

    @Test
    void anySliceOfWhatWasWrittenHasTheBytesOfAFlatCopy() {
        PayloadWriter writer = new PayloadWriter();
        for (int trial = 0; trial < 200; trial++) {
            ByteWriter flat = new ByteWriter();
            for (int part = random.nextInt(6); part >= 0; part--) {
                byte[] bytes = bytes(random.nextInt(3) * random.nextInt(5000));
                writer.blob(Payload.of(bytes)).fields().i32(part);
                flat.blob(bytes).i32(part);
            }
            assertThat(writer.size()).isEqualTo(flat.size());
            Payload whole = writer.take();
            int from = random.nextInt(flat.size());
            int to = from + random.nextInt(flat.size() - from + 1);

            assertThat(whole).isEqualTo(Payload.of(flat.toArray()));
            assertThat(whole.byteAt(from)).isEqualTo(flat.array()[from]);
            ByteReader slice = whole.slice(from, to).reader();
            assertThat(slice.raw(slice.remaining())).isEqualTo(Arrays.copyOfRange(flat.array(), from, to));
        }
    }

    @Test
    void neighbouringSlicesAreJoinedWithoutACopy() {
        byte[] array = bytes(100);
        Payload whole = Payload.of(array);

        Payload inOrder = Payload.join(whole.slice(10, 40), Payload.EMPTY, whole.slice(40, 90));
        Payload withAGap = Payload.join(whole.slice(10, 40), whole.slice(41, 90));

        assertThat(inOrder.reader().array()).isSameAs(array);
        assertThat(inOrder).isEqualTo(whole.slice(10, 90));
        assertThat(withAGap.chunkCount()).isEqualTo(2);
    }

    @Test
    void aPayloadIsCutIntoAtLeastOneSlice() {
        Payload whole = Payload.of(bytes(25));

        assertThat(whole.cut(10)).containsExactly(whole.slice(0, 10), whole.slice(10, 20), whole.slice(20, 25));
        assertThat(whole.cut(25)).containsExactly(whole);
        assertThat(Payload.EMPTY.cut(10)).containsExactly(Payload.EMPTY);
    }

    @Test
    void onlyASliceThatWastesItsArrayIsCopiedToBeKept() {
        byte[] array = bytes(100);

        assertThat(Payload.of(array, 5, 67).compact().reader().array()).isSameAs(array);
        assertThat(Payload.of(array, 5, 66).compact().reader().array()).isEqualTo(Arrays.copyOfRange(array, 5, 71));
    }

    @Test
    void aWriterNeverWritesOverWhatItHasGivenUp() {
        for (int length : new int[] {10, Payload.BULK_BYTES}) {
            byte[] first = bytes(length);
            ByteWriter writer = new ByteWriter(length).raw(first);

            Payload taken = writer.takePayload();
            writer.raw(bytes(length));

            assertThat(taken.toArray()).isEqualTo(first);
        }
    }

    @Test
    void bytesOutsideAPayloadCannotBeReached() {
        Payload middle = Payload.of(bytes(100), 10, 20);

        assertThatThrownBy(() -> middle.slice(0, 21)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> middle.byteAt(20)).isInstanceOf(IndexOutOfBoundsException.class);
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
