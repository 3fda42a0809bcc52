package io.muster.node.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.objects.core.Arguments;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttemptWriteTest {
    @ParameterizedTest
    @ValueSource(strings = {"receive", "try-receive", "confirm", "confirm-take", "renew", "release"})
    void aTaskCanPutAnItemButHoldsNoLease(String method) {
        assertThat(writesOf("put")).hasSize(1);
        assertThatThrownBy(() -> writesOf(method)).hasMessageContaining("a task cannot call queue " + method);
    }

    private static List<AttemptWrite> writesOf(String method) {
        ByteWriter write = Operation.begin(new ByteWriter(), "queue", "jobs", method);
        Values.write(write, 1);
        ByteWriter writes = new ByteWriter();
        Values.write(writes, List.of(write.toArray()));
        return AttemptWrite.readAll(List.of(new Arguments("finish", new ByteReader(writes.toArray()))), Long.MAX_VALUE);
    }
}
