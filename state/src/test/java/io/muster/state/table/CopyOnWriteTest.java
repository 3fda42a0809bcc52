package io.muster.state.table;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.logged;
import static io.muster.state.Caller.named;
import static io.muster.state.Caller.reader;
import static io.muster.state.Caller.step;
import static io.muster.state.LeaseHolder.key;
import static io.muster.state.Replica.FORGET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.state.GroupStates;
import io.muster.state.Replica;
import io.muster.state.Traffic;
import io.muster.state.api.GroupState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CopyOnWriteTest {
    private final Replica group = new Replica();

    private void addToCounters(long firstSequence, int count, long namespace) {
        for (int i = 0; i < count; i++) {
            long sequence = firstSequence + i;
            group.send(named("w", sequence).floor(sequence).in(namespace).add((i % 2 == 0 ? "{tag}" : "") + i));
        }
    }

    @Test
    void aSnapshotIsUntouchedByGrowthDeletionAndDrops() {
        addToCounters(0, 80_000, 0);
        addToCounters(0, 80_000, 1);
        long digest = group.digest();
        GroupState.Snapshot snapshot = group.state.freeze();
        List<byte[]> chunks = new ArrayList<>(List.of(snapshot.nextChunk()));

        for (int i = 1; i < 80_000; i += 2) {
            group.send(generated(1, i).call("counter", "" + i, "delete"));
        }
        chunks.add(snapshot.nextChunk());
        addToCounters(80_000, 240_000, 0);
        group.range("drop", 1);
        chunks.addAll(Replica.drain(snapshot));

        assertThat(snapshot.digest()).isEqualTo(digest);
        Replica restored = new Replica(Replica.restore(chunks));
        assertThat(restored.digest()).isEqualTo(digest);
        assertThat(restored.state.view().objectCount()).isEqualTo(160_000);
        assertThat(group.state.view().objectCount()).isEqualTo(240_000);
    }

    @Test
    void aHugeObjectAndAHugeClientAreCutIntoChunks() {
        for (int i = 0; i < 500; i++) {
            byte[] value = new byte[8000];
            Arrays.fill(value, (byte) i);
            group.send(named("w", 2L * i).call("map", "m", "put", "k" + i, value));
            group.send(named("w", 2L * i + 1).call("map", "m", "get", "k" + i));
        }

        assertThat(Replica.drain(group.state.freeze()).stream().map(chunk -> chunk.length))
                .hasSizeGreaterThan(20)
                .allMatch(length -> length < 400_000);
    }

    @Test
    void theDigestNoticesAnyOneDifference() {
        List<CallView> variants = List.of(
                generated(1, 1).await("b", 2),
                generated(2, 1).await("b", 2),
                generated(1, 2).await("b", 2),
                generated(1, 1).floor(1).await("b", 2),
                generated(1, 1).stamp(1).await("b", 2),
                generated(1, 1).limit(1).await("b", 2),
                generated(1, 1).in(1).await("b", 2),
                generated(1, 1).await("c", 2),
                generated(1, 1).await("b", 3),
                logged().call("$range", "0", "seal", 1),
                logged().call("$range", "0", "drop", 1),
                reader().call("counter", "c", "get"));

        assertThat(variants.stream().map(call -> {
                    Replica replica = new Replica();
                    replica.send(call);
                    return replica.digest();
                }))
                .doesNotHaveDuplicates();
    }

    @Test
    void aRestoredReplicaForgetsInTheSameOrderWhenOneAdvanceCannotForgetAll() {
        for (int client = 0; client < 5000; client++) {
            group.send(generated(client, 1).stamp(client).add("c"));
        }
        Replica twin = group.restored();

        group.pass(2 * FORGET_MILLIS);
        twin.pass(2 * FORGET_MILLIS);

        assertThat(group.state.view().millisUntilDue()).isZero();
        assertThat(twin.digest()).isEqualTo(group.digest());
    }

    @Test
    void missingChunksOtherVersionsAndUnknownTypesAreNamed() {
        addToCounters(0, 10_000, 0);
        List<byte[]> chunks = Replica.drain(group.state.freeze());
        GroupState.Restorer typeless = new GroupStates(List.of(), 1).restorer();

        assertThatThrownBy(() -> Replica.restore(chunks.subList(0, 1))).hasMessageContaining("last chunk is missing");
        assertThatThrownBy(() -> Replica.restore(chunks.subList(1, 2))).hasMessageContaining("out of order");
        assertThatThrownBy(() -> Replica.restore(List.of(new byte[] {9}))).hasMessageContaining("format 9");
        assertThatThrownBy(() -> chunks.forEach(typeless::add)).hasMessageContaining("unknown type 'counter'");
    }

    @Test
    void aDamagedSnapshotIsEitherRefusedAsMalformedOrWhole() {
        group.range("drop", 4);
        group.range("seal", 5);
        group.send(generated(1, 1).limit(9).await("b", 3));
        group.send(step("w", "s").in(2).await("b", 3));
        group.send(named("w", 1).call("semaphore", "s", "init", 1));
        group.send(generated(2, 1).call("semaphore", "s", "acquire", key(1), 1));
        group.send(named("w", 3).call("counter", "b", "get"));
        group.send(named("x", 3).call("counter", "b", "get"));
        byte[] chunk = Replica.drain(group.state.freeze()).getFirst();
        Random random = new Random(1);
        int refused = 0;

        for (int trial = 0; trial < 30_000; trial++) {
            try {
                Replica restored = new Replica(Replica.restore(List.of(damage(chunk, random))));
                assertThat(restored.state.view().objectCount()).isPositive();
                restored.pass(FORGET_MILLIS);
            } catch (MalformedException e) {
                refused++;
            }
        }

        assertThat(refused).isBetween(1000, 29_000);
    }

    @Test
    void noCallThatParsesCanMakeAStateThrowOrSpoilItsSnapshot() {
        Random random = new Random(1);
        Traffic traffic = new Traffic(random);
        for (int trial = 0; trial < 30_000; trial++) {
            byte[] bytes = damage(traffic.next(0).bytes(), random);
            CallView call = new CallView();
            try {
                call.wrap(bytes, 0, bytes.length);
            } catch (MalformedException e) {
                continue;
            }
            group.send(call);
            group.pass(50);
        }

        assertThat(group.inbox.results).hasSizeGreaterThan(10_000);
        assertThat(group.restored().digest()).isEqualTo(group.digest());
    }

    private static byte[] damage(byte[] bytes, Random random) {
        byte[] damaged =
                Arrays.copyOf(bytes, random.nextInt(10) == 0 ? 1 + random.nextInt(bytes.length) : bytes.length);
        for (int left = 1 + random.nextInt(2); left > 0; left--) {
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(random.nextBoolean() ? 10 : 256);
        }
        return damaged;
    }
}
