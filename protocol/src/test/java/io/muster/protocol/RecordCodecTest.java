package io.muster.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private sealed interface Message {}

    @Kind(0)
    private record Ping() implements Message {}

    @Kind(1)
    private record Port(int number) implements Message {
        Port {
            if (number == 0) {
                throw new IllegalArgumentException("there is no port 0");
            }
        }
    }

    @Kind(2)
    private record Report(long nonce, boolean up, String name, Status status, Map<Integer, List<Port>> ports)
            implements Message {}

    private final RecordCodec<Message> codec = new RecordCodec<>(Message.class);
    private final Report report = new Report(
            Long.MIN_VALUE, true, "né", Status.FULL, Map.of(-1, List.of(), 7, List.of(new Port(Integer.MAX_VALUE))));

    @Test
    void messagesInARowAreReadAsTheyWereWritten() {
        List<Message> messages = List.of(report, new Ping(), new Port(-5));
        ByteWriter out = new ByteWriter();
        out.list(messages, message -> codec.write(out, message));

        assertThat(new ByteReader(out.toArray()).list(codec::read)).isEqualTo(messages);
    }

    @Test
    void aMessageThatIsCutShortIsMalformed() {
        byte[] whole = codec.encode(report);
        for (int length = 0; length < whole.length; length++) {
            ByteReader part = new ByteReader(whole, 0, length);
            assertThatThrownBy(() -> codec.read(part)).isInstanceOf(MalformedException.class);
        }
    }

    @Test
    void anUnknownKindAndARefusedComponentAreMalformed() {
        assertThatThrownBy(() -> codec.read(new ByteReader(new byte[] {3}))).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> codec.read(new ByteReader(new byte[] {1, 0})))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("no port 0");
    }

    private sealed interface Grown {}

    @Kind(1)
    private record Added() implements Grown {}

    @Kind(0)
    private record Original() implements Grown {}

    sealed interface Clashing {}

    @Kind(0)
    record One() implements Clashing {}

    @Kind(0)
    record Other() implements Clashing {}

    @Test
    void aNewRecordRenumbersNoOtherAndNeedsAKindOfItsOwn() {
        RecordCodec<Grown> grown = new RecordCodec<>(Grown.class);
        assertThat(grown.encode(new Original())).containsExactly(0);
        assertThat(grown.encode(new Added())).containsExactly(1);
        assertThatThrownBy(() -> new RecordCodec<>(Clashing.class)).hasMessageContaining("needs a @Kind of its own");
    }

    @Test
    void aTypeWithoutAnEncodingIsRefusedBeforeAnyMessage() {
        record Unsupported(List<Thread> threads) {}
        assertThatThrownBy(() -> new RecordCodec<>(Unsupported.class)).hasMessageContaining("Thread has no encoding");
    }
}
