package io.muster.objects.compat;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.map.LiveMap;
import io.muster.objects.rendezvous.LiveBarrier;
import io.muster.objects.values.FakeHost;
import io.muster.protocol.ByteReader;
import io.muster.protocol.SparseDoubles;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A folder of release 0.3.0 may have a snapshot from the middle of a restore, and the rest of that restore in its log. */
@Tag("slow")
class HalfRestoredTest {
    @Test
    void aSumThatWasSavedAsAResultTakesItsLaterPieces() {
        for (int length : List.of(30_000, 200_000)) {
            FakeHost source = new FakeHost(LiveMap.TYPE);
            source.rules = LogRules.VERSION_3;
            source.call("put", "w", new Random(1).doubles(length).toArray());
            source.call("merge", "w", new SparseDoubles(length, new int[] {length - 1}, new double[] {1e-30}));
            assertResumes(source, half -> half.call("put", "w", half.call("get", "w")));
        }
    }

    @Test
    void aBarrierTakesTheRestOfItsPartiesAndTheirRounds() {
        FakeHost source = new FakeHost(LiveBarrier.TYPE);
        for (int party = 0; party < 45_000; party++) {
            source.call("arrive", 30_000, "w" + party, party / 30_000);
        }
        assertResumes(source, FakeHost::reload);
    }

    @Test
    void aBarrierTellsPartiesOfVersion1FromThoseThatHaveYetToGetTheirRounds() {
        FakeHost source = new FakeHost(LiveBarrier.TYPE);
        for (int party = 0; party < 20_000; party++) {
            source.rules = party < 19_000 ? LogRules.VERSION_1 : LogRules.CURRENT;
            source.call("arrive", 30_000, "w" + party, 0);
        }
        assertResumes(source, FakeHost::reload);
    }

    private static void assertResumes(FakeHost source, Consumer<FakeHost> saveAsBefore) {
        List<byte[]> parts = source.parts();
        assertThat(parts).hasSizeGreaterThan(2);
        for (int cut = 1; cut < parts.size(); cut++) {
            FakeHost target = new FakeHost(source.object.type());
            parts.subList(0, cut).forEach(part -> target.object.restore(new ByteReader(part)));
            saveAsBefore.accept(target);
            parts.subList(cut, parts.size()).forEach(part -> target.object.restore(new ByteReader(part)));
            assertThat(target.parts()).containsExactlyElementsOf(parts);
        }
    }
}
