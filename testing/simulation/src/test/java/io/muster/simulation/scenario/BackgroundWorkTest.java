package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.state.core.Slots;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots of an object whose sizes the story makes up, so that it takes no real memory. */
class BackgroundWorkTest extends Story {
    private static final int MIB = 1 << 20;
    private static final int VALUE_BYTES = 64 << 10;
    private static final String LOW = tagIn(0, Slots.COUNT / 2);

    private long heapBytes;
    private int savedBytes;
    private boolean spoils;

    @Override
    Setup setup() {
        ObjectType[] type = new ObjectType[1];
        type[0] = new DeclaredType("bulky", () -> new Bulky(type[0]), Map.of("add", ObjectType.Effect.UPDATES));
        return new Setup(3)
                .groups(2, 3)
                .logBytes(MIB)
                .segmentBytes(MIB / 16)
                .stateBytes(100 * MIB)
                .withType(type[0]);
    }

    /** The model knows no such type. */
    @Override
    void everyPromiseWasKept() {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writersWaitForASnapshotThatCannotKeepTheirOldValues(boolean spoilt) {
        heapBytes = spoilt ? MIB : 80 * MIB;
        savedBytes = 6 * MIB;
        spoils = spoilt;
        cluster.members().forEach(machine -> machine.drive().slowBy(5 * MILLISECOND));
        network.limitBulk(20 * MIB);
        keepChanging();
        assertThat(logAfterWriting(20 * MIB)).isLessThan(13 * MIB);
        wipe(c);
        c.start();
        untilHealthy();
    }

    @Test
    void aGroupWhoseFileIsMuchLargerThanItsHeapIsSavedOnlyForTheLog() {
        heapBytes = 100;
        savedBytes = MIB / 4;
        keepChanging();
        assertThat(logAfterWriting(8 * MIB)).isLessThan(2 * MIB);
        assertThat(timesReached(Moment.SNAPSHOT_BEGUN)).isLessThan(600);
    }

    private long logAfterWriting(int bytes) {
        SimulatedClient writer = clientOnlyOf(a);
        long began = world.now();
        for (int i = 0; i < bytes / VALUE_BYTES; i++) {
            assertReturns(writer.call(ModelRequest.of("value", TAG, "set", new byte[VALUE_BYTES])), null);
            world.runFor(20 * MILLISECOND);
            assertThat(world.now() - began).isLessThan(MINUTE);
        }
        return a.running().store().logBytes();
    }

    private void keepChanging() {
        change(clientOnlyOf(a));
    }

    private void change(SimulatedClient client) {
        CompletableFuture<?> added = client.muster().callAsync("bulky", LOW, "add");
        client.follow(added).then(result -> {
            assertThat(result.isOk()).as("%s", result).isTrue();
            client.process().after(5 * MILLISECOND, () -> change(client));
        });
    }

    private final class Bulky implements LiveObject {
        private static final int PART_BYTES = 64 << 10;

        private final ObjectType type;
        private long count;

        Bulky(ObjectType type) {
            this.type = type;
        }

        @Override
        public ObjectType type() {
            return type;
        }

        @Override
        public void apply(Invocation call) {
            call.complete(++count);
        }

        @Override
        public Saved save() {
            long saved = count;
            return new Saved() {
                private int written;

                @Override
                public boolean writePart(ByteWriter out) {
                    out.varint(saved).blob(new byte[PART_BYTES]);
                    written += PART_BYTES;
                    return written < savedBytes;
                }

                @Override
                public boolean isSpoilt() {
                    return spoils && count != saved;
                }
            };
        }

        @Override
        public void restore(ByteReader part) {
            count = part.varint();
            part.blob();
        }

        @Override
        public long bytes() {
            return heapBytes;
        }
    }
}
