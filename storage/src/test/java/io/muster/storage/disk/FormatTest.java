package io.muster.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Payload;
import io.muster.storage.Machine;
import io.muster.storage.Model;
import io.muster.storage.Store;
import io.muster.storage.log.Change;
import io.muster.storage.log.FileOrigin;
import io.muster.storage.log.LogCheckpoint;
import io.muster.storage.log.SegmentHead;
import io.muster.storage.log.Shelf;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FormatTest {
    @Test
    void aNewerFormatIsRefusedAndNothingIsChanged() {
        var machine = new Machine(1, 1000);
        machine.start();
        machine.commit(0, 1, "one");
        var copy = machine.disk.copy();
        byte[] segment = copy.files().get(FileNames.segment(1));
        LittleEndian.putInt(segment, Framing.PREAMBLE_VERSION_AT, Framing.VERSION + 1);
        LittleEndian.putInt(
                segment, Framing.PREAMBLE_CHECKSUM_AT, Framing.checksum(segment, 0, Framing.PREAMBLE_CHECKSUM_AT));
        machine.disk.restoreSnapshot(copy);

        assertThatThrownBy(machine::start)
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("log-000000000001 is in format " + (Framing.VERSION + 1));
        assertThat(machine.disk.copy()).usingRecursiveComparison().isEqualTo(copy);
    }

    @Property(tries = 3000, seed = "1")
    void aGarbledPayloadIsDecodedOrCalledMalformed(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var place = new FilePosition(3, 4);
        var out = new ByteWriter();
        new SegmentHead(
                        1,
                        place,
                        new LogCheckpoint(
                                2, 1, false, new TreeMap<>(Map.of(-1, new byte[5])), new TreeMap<>(Map.of(0, place))),
                        new FileOrigin(1, 2, 3),
                        List.of(new Shelf(0, place, 1, 2)))
                .encode(out);
        new Change.Append(0, 1, 1, Payload.of(new byte[9])).encode(out);
        new Change.Save(0, new byte[3]).encode(out);
        new Change.Adopt(0, place, 1, true).encode(out);
        new Change.Erase(0).encode(out);
        new Change.Shelve(new Shelf(0, place, 1, 2)).encode(out);
        new Change.Trim(2).encode(out);
        byte[] bytes = out.toArray();
        for (int left = random.nextInt(1, 9); left > 0; left--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }

        var in = new ByteReader(bytes, 0, bytes.length - random.nextInt(2) * random.nextInt(bytes.length));
        Throwable thrown = catchThrowable(() -> {
            SegmentHead.decode(in);
            while (in.hasMore()) {
                Change.decode(in);
            }
        });
        if (thrown != null) {
            assertThat(thrown).isInstanceOf(MalformedException.class);
        }
    }

    @Property(tries = 200, seed = "1")
    void filesOfNoiseAreDamage(@ForAll byte[] segment, @ForAll byte[] identity) {
        var machine = new Machine(1, 1000);
        var copy = machine.disk.copy();
        copy.files().put(FileNames.segment(4), segment);
        copy.files().put(FileNames.IDENTITY, identity);
        machine.disk.restoreSnapshot(copy);

        Store.Contents contents = machine.start();
        assertThat(contents.damaged()).isTrue();
        assertThat(Model.of(contents)).isEqualTo(new Model());
    }
}
