package io.muster.state.records;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.named;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.state.Replica;
import io.muster.state.table.SharedResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SharedResultsTest {
    private static final int KEYS = 200;
    private static final int VALUE_BYTES = 10_000;

    private final Replica group = new Replica();

    @Test
    void equalResultsAreHeldOnceInMemoryInSnapshotsAndAfterALoad() {
        for (int key = 0; key < KEYS; key++) {
            byte[] value = new byte[VALUE_BYTES];
            value[0] = (byte) key;
            group.send(generated(1, key).floor(key).call("map", "m", "set", "k" + key, value));
        }
        readEverything(group, 0);
        Replica restored = group.restored();
        readEverything(restored, 10);

        long values = 2L * KEYS * VALUE_BYTES;
        long records = 20L * 2 * KEYS * 50;
        assertThat(restored.state.view().bytes()).isBetween(values, 3 * values / 2 + 2 * records);
        assertThat(Replica.drain(restored.state.freeze()).stream()
                        .mapToLong(chunk -> chunk.length)
                        .sum())
                .isBetween(values, 3 * values / 2 + records);
    }

    @Test
    void anArrayThatWasSeenBeforeIsNotLookedAtAgain() {
        ResultPool pool = new ResultPool();
        byte[] first = new byte[1000];
        byte[] equal = new byte[1000];
        SharedResult shared = pool.intern(first);
        pool.hold(shared);
        pool.hold(pool.intern(equal));
        pool.hold(pool.intern(new byte[2000]));

        // Results never change. These do, so that a hash or a comparison would no longer find them.
        first[0] = 1;
        equal[0] = 2;

        assertThat(pool.intern(first)).isSameAs(shared);
        assertThat(pool.intern(equal)).isSameAs(shared);
    }

    @Test
    void resultsWithOneHashStayApart() {
        ResultPool pool = new ResultPool();
        byte[] real = new byte[20];
        SharedResult wanted = pool.intern(real);
        SharedResult other = new SharedResult(new byte[21], wanted.hash);
        pool.hold(wanted);
        pool.hold(other);

        assertThat(pool.intern(real.clone())).isSameAs(wanted);
        assertThat(pool.onlyOneWith(wanted.hash)).isNull();
        pool.release(wanted);
        assertThat(pool.onlyOneWith(wanted.hash)).isSameAs(other);
        pool.release(other);
        assertThat(pool.bytes()).isZero();
    }

    @Test
    void theReadersOfAValueOrAPageAreGivenOneArrayUntilTheMapChanges() {
        for (int key = 0; key < 10; key++) {
            group.send(generated(1, key)
                    .call(
                            "map",
                            "m",
                            "merge",
                            "k" + key,
                            new Random(key).doubles(VALUE_BYTES).toArray()));
        }
        List<Object[]> reads = List.of(
                new Object[] {"get", "k1"},
                new Object[] {"page", "k1", 2},
                new Object[] {"page", "k2", 2},
                new Object[] {"all"});
        List<byte[]> first = readAll("first", reads);

        assertThat(readAll("second", reads))
                .zipSatisfy(first, (again, before) -> assertThat(again).isSameAs(before));
        group.send(generated(2, 1).call("map", "m", "remove", "k3"));
        assertThat(readAll("third", reads).get(1)).isNotEqualTo(first.get(1));
    }

    private List<byte[]> readAll(String worker, List<Object[]> reads) {
        List<byte[]> results = new ArrayList<>();
        for (Object[] read : reads) {
            long tag = group.send(named(worker, results.size())
                    .call("map", "m", (String) read[0], Arrays.copyOfRange(read, 1, read.length)));
            results.add(group.inbox.results.get(tag));
        }
        return results;
    }

    private static void readEverything(Replica replica, int firstWorker) {
        for (int worker = firstWorker; worker < firstWorker + 10; worker++) {
            for (int key = 0; key < KEYS; key++) {
                replica.send(named("w" + worker, 2L * key).call("map", "m", "get", "k" + key));
                replica.send(named("w" + worker, 2L * key + 1).call("map", "m", "page", "k" + key, 1));
            }
        }
    }
}
