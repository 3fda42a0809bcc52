package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.tasks.TaskSources;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.eras.Era;
import io.muster.protocol.eras.EraRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EraTellerTest {
    private static final EraRange INHERITED = new EraRange(50, 100, new Era(0, 7, 11));
    private static final EraRange OWN = new EraRange(50, 100, new Era(50, 2, 22));

    private final RelayEras eras = new RelayEras(new TaskSources());
    private final EraTeller teller = new EraTeller();
    private final List<CallResult.Source> sources = new ArrayList<>();

    /** A child's era that was given its parent's index would later seem to have ended too soon. */
    @Test
    void twoErasOfOneGroupKeepTheirOwnIndexes() {
        sources.add(eras.sourceOf(INHERITED, 100));
        sources.add(eras.sourceOf(OWN, 3));

        ByteWriter expected = INHERITED.write(new ByteWriter().varint(1)).varint(100);
        assertThat(told()).endsWith(OWN.write(expected.varint(1)).varint(3).toArray());
    }

    @Test
    void aKnownEraTakesNineBytesAndAKnownEntryNone() {
        sources.add(eras.sourceOf(OWN, 1_000_000));
        told();
        sources.set(0, eras.sourceOf(OWN, 1_000_001));

        assertThat(told()).hasSize(9);
        assertThat(told()).isEmpty();
    }

    private byte[] told() {
        ByteWriter out = new ByteWriter();
        teller.tell(sources, out);
        return out.toArray();
    }
}
