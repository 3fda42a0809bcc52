package io.muster.client;

import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWriter;
import io.muster.protocol.Values;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutAnswersTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final SplittableRandom random = new SplittableRandom(1);

    private record Release(Received read, byte[] stream, Object total, CompletableFuture<List<Object>> heard) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 61, 4099, 524_289})
    void clientsOfOneThreadGetTheirOwnAnswersHoweverThoseAreCutAndMixed(int piece) {
        double[] partlyEmpty = new double[140_000];
        System.arraycopy(random.doubles(70_000).toArray(), 0, partlyEmpty, 0, 70_000);
        for (int round = 0; round < 2; round++) {
            List<Release> releases = Stream.of(
                            random.doubles(140_000 + round).toArray(),
                            partlyEmpty,
                            random.longs(9000 >> round).toArray())
                    .map(this::releaseOfANewClient)
                    .toList();
            for (int at = 0; at < releases.get(0).stream.length; at += piece) {
                for (Release release : releases) {
                    int count = Math.min(piece, release.stream.length - at);
                    if (count > 0) {
                        release.read.connection().listener.received(release.stream, at, count);
                    }
                }
            }
            for (Release release : releases) {
                assertThat(release.heard.getNow(List.of())).containsExactly(7L, release.total);
            }
        }
    }

    private Release releaseOfANewClient(Object total) {
        CompletableFuture<List<Object>> heard = threeNodes()
                .clientName("w")
                .build(cluster)
                .chainAsync(next -> next.sideBySideAndGet(() -> next.counter("trees")
                        .getAndIncrementAsync()
                        .thenCombine(next.map("m").getAsync("k"), List::of)));
        Received read = cluster.takeAll().get(1);
        ValueWriter packed = new ValueWriter(new ByteWriter().u8(Status.OK.code()), ValueWriter.ArrayForm.PACKED);
        packed.write(total);
        byte[] stream = new ByteWriter()
                .raw(NodeFrames.part(read.call(), 1, packed.toArray()))
                .raw(NodeFrames.part(read.call(), 0, Values.result(7)))
                .toArray();
        return new Release(read, stream, total, heard);
    }
}
