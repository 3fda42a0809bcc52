package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Partial;
import io.muster.objects.map.LiveMap;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.records.CallList;
import io.muster.state.records.Envelope;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays of logs in which release 0.5.0 met a min of zeros. */
class DroppedMergesTest {
    private static final String MAP = Replica.nameIn(true, "m");

    private Replica group = new Replica().under(LogRules.VERSION_5);
    private long sequence;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCompareAndSetOnTheValueThatSurvivedTheMergeIsKeptWhereverTheSnapshotLies(boolean justBeforeTheMerge) {
        call("merge", pair(50), "min");
        if (justBeforeTheMerge) {
            group.reload();
        }
        mergeZeros();
        call("merge", pair(1));

        assertThat(call("compare-and-set", pair(51), pair(9))).isEqualTo(true);
        assertThat(call("get")).isEqualTo(pair(9));
        assertThat(keysInDoubt())
                .singleElement()
                .asString()
                .contains("map '" + MAP + "'", "key 'k' holds [9, 9]", "would hold [1, 1]");
    }

    @Test
    void aKeyIsContestedOnceOneHasSucceededInEachHistory() {
        call("put", pair(50));
        group.reload();
        mergeZeros();
        call("compare-and-set", pair(50), pair(51));
        assertThat(group.state.view().hasContestedKey()).isFalse();

        assertThat(call("compare-and-set", pair(0), pair(1))).isEqualTo(true);
        assertThat(keysInDoubt()).singleElement().asString().endsWith("holds [1, 1], may have held [51, 51]");
        assertThat(group.state.view().hasContestedKey()).isTrue();
        call("set", pair(51));
        assertThat(group.state.view().hasContestedKey()).isFalse();
    }

    @Test
    void oneThatFailedForWantOfTheMergeStaysFailed() {
        call("merge", pair(50), "min");
        mergeZeros();

        assertThat(call("compare-and-set", pair(0), pair(9))).isEqualTo(false);
        assertThat(keysInDoubt())
                .singleElement()
                .asString()
                .endsWith("holds [50, 50], and with every merge would hold [0, 0]");
    }

    @Test
    void aKeyThatWasPutNeverMetTheBug() {
        call("put", pair(50));
        mergeZeros();

        assertThat(call("compare-and-set", pair(50), pair(9))).isEqualTo(false);
        assertThat(call("get")).isEqualTo(pair(0));
        assertThat(keysInDoubt()).isEmpty();
    }

    @Test
    void theDoubtEndsWhenTheKeyIsSetOrAllItsValuesMeet() {
        call("merge", pair(50), "min");
        mergeZeros();
        call("put-if-absent", pair(7));
        assertThat(keysInDoubt()).hasSize(1);
        call("set", pair(50));
        assertThat(keysInDoubt()).isEmpty();

        call("merge", pair(1));
        mergeZeros();
        call("merge", pair(-1), "min");
        assertThat(keysInDoubt()).isEmpty();
    }

    @Test
    void itFollowsItsMapThroughASplit() {
        call("merge", pair(50), "min");
        group.reload();
        mergeZeros();
        Replica upper = new Replica(group.state.splitOff(Slots.COUNT / 2)).under(LogRules.VERSION_5);
        assertThat(keysInDoubt()).isEmpty();

        group = upper;
        assertThat(call("compare-and-set", pair(50), pair(9))).isEqualTo(true);
    }

    @Test
    void thisReleaseMakesTheMerge() {
        call("merge", pair(50), "min");
        group.under(LogRules.CURRENT);
        mergeZeros();

        assertThat(call("get")).isEqualTo(pair(0));
        assertThat(keysInDoubt()).isEmpty();
    }

    private void mergeZeros() {
        List<CallView> calls = Stream.generate(() -> Caller.generated(1, ++sequence)
                        .call("map", MAP, "merge-all", Map.of("k", pair(0), "long", new double[100]), "min"))
                .limit(2)
                .toList();
        Partial total = LiveMap.TYPE.combiner().of(calls.getFirst());
        total.absorb(LiveMap.TYPE.combiner().of(calls.getLast()));
        ByteWriter out = new ByteWriter();
        total.writeTo(out);
        CallList members = CallLists.of(
                calls.stream().map(call -> new Envelope(call, 2, ++sequence)).toList());
        assertThat(group.state.applyCombined(members, new ByteReader(out.toArray()), false, Replies.NONE))
                .isEqualTo(GroupState.Combined.RAN);
    }

    private Object call(String method, Object... afterKey) {
        Object[] arguments = new Object[1 + afterKey.length];
        arguments[0] = "k";
        System.arraycopy(afterKey, 0, arguments, 1, afterKey.length);
        return group.call(Caller.generated(1, ++sequence).call("map", MAP, method, arguments));
    }

    private List<String> keysInDoubt() {
        return group.state.view().keysInDoubt();
    }

    private static long[] pair(long element) {
        return new long[] {element, element};
    }
}
