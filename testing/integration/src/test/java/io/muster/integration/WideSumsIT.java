package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.protocol.SparseArray;
import io.muster.server.net.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node of 256 MiB with sums that would take twice its heap if they were held as they are read. */
@Timeout(300)
class WideSumsIT extends LocalClusterFixture {
    private static final int LENGTH = 1 << 20;
    private static final int SUMS = 32;
    private static final long LARGE = 5_000_000_000L;

    private final long[] counts = new Random(1).longs(LENGTH, 1, 100).toArray();
    private final int[] places =
            IntStream.range(0, LENGTH / 50_000 + 1).map(i -> 50_000 * i).toArray();
    private final SparseArray outliers =
            SparseArray.of(places, Arrays.stream(places).mapToLong(_ -> LARGE).toArray(), LENGTH);

    @Test
    void theyAreFinishedRemovedBackedUpRestoredAndReplayed() throws Exception {
        Shell small = new Shell(scratch).with("MUSTER_JAVA_OPTS", "-Xms64m -Xmx256m");
        Path backup = scratch.resolve("backup");
        LocalCluster first = start(1, small);
        try (Muster muster = first.client().connect();
                Muster worker = first.client().clientName("worker").connect()) {
            for (int i = 0; i < SUMS; i++) {
                muster.call("allreduce", "total" + i, "contribute", 2, 0, 0, "sum", counts);
                muster.call("map", "map" + i, "merge", "k", counts);
                muster.call("map", "map" + i, "merge", "k", outliers);
                muster.call("map", "map" + i, "merge", "k", SparseArray.of(new int[] {1}, new long[] {i}, LENGTH));
            }
            atOnce(i -> muster.callAsync("allreduce", "total" + i, "contribute", 2, 1, 0, "sum", outliers));
            atOnce(i -> worker.callAsync("map", "map" + i, "remove", "k").thenAccept(this::assertIsSum));
            for (int party = 0; party < 2; party++) {
                muster.call("allreduce", "wraps", "contribute", 3, party, 0, "sum", oneCount(1_500_000_000));
            }
        }
        first.node(0).kill();
        small.run("local start --dir", folder).succeeds();
        shell.run("backup", backup).succeeds();
        first.delete();

        small.run("local start --nodes 1 --port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        LocalCluster second = LocalCluster.open(folder);
        new Shell(scratch)
                .run("restore --cluster", String.join(",", second.addresses()), backup)
                .succeeds();

        assertNothingIsLost(second);
        try (Muster muster = second.client().connect();
                Muster rerun = second.client().clientName("worker").connect()) {
            for (int i = 0; i < SUMS; i++) {
                assertIsSum(rerun.call("map", "map" + i, "remove", "k"));
            }
            assertIsSum(muster.call("allreduce", "total0", "total", 0));
            assertThat(((int[]) muster.call("allreduce", "wraps", "reduce", 3, 2, 0, "sum", oneCount(-1_000_000_000)))
                            [5])
                    .isEqualTo(2_000_000_000);
        }
    }

    @Test
    void manyRedisClientsReadTheLongestSparseVector() throws Exception {
        LocalCluster cluster =
                start(1, new Shell(scratch).with("MUSTER_JAVA_OPTS", "-Xmx512m -XX:ActiveProcessorCount=8"));
        try (Muster muster = cluster.client().connect();
                ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            muster.call("map", "m", "merge", "k", SparseArray.of(new int[] {5}, new long[] {1}, 8_000_000));
            Address redis = Address.parse(cluster.view().map().member(0).resp());
            Callable<Long> read = () -> {
                try (Socket socket = new Socket(redis.host(), redis.port())) {
                    socket.getOutputStream().write("MUSTER.CALL map m get k\r\nQUIT\r\n".getBytes(UTF_8));
                    return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
                } catch (IOException _) {
                    return 0L; // A node may close clients that are in its way.
                }
            };
            assertThat(readers.invokeAll(Collections.nCopies(8, read)))
                    .anyMatch(bytes -> bytes.resultNow() > 32_000_000);
        }
        assertThat(cluster.node(0).isRunning()).as("the node lives").isTrue();
    }

    private void assertIsSum(Object value) {
        long[] sum = (long[]) value;
        assertThat(sum[places[1]]).isEqualTo(counts[places[1]] + LARGE);
        assertThat(Arrays.mismatch(sum, 2, places[1], counts, 2, places[1])).isEqualTo(-1);
    }

    private static SparseArray oneCount(int count) {
        return SparseArray.of(new int[] {5}, new int[] {count}, 1 << 22);
    }

    private static void atOnce(IntFunction<CompletableFuture<?>> call) {
        IntStream.range(0, SUMS).mapToObj(call).toList().forEach(CompletableFuture::join);
    }
}
