package io.muster.state;

import static io.muster.state.Caller.named;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FoldsTest {
    private static final long FIRST_TAG = 100;

    private final Replica group = new Replica();

    @Test
    void e1_everyMemberKeepsItsOwnRecord() {
        assertThat(fold(merge("a", 200), merge("b", 100))).containsExactly(null, null);
        assertThat(group.call(merge("a", 200))).isNull();
        assertThat(group.call(merge("b", 7))).isEqualTo(Status.CONFLICT);
        assertThat(total()).containsExactly(300);
    }

    @Test
    void e1_aMemberWithARecordRefusesTheFold() {
        group.send(merge("b", 5));
        assertThat(fold(merge("a", 1), merge("b", 5))).containsExactly(Status.LATER, Status.LATER);
        assertThat(total()).containsExactly(5);
    }

    @Test
    void e1_aMemberThatComesTwiceRefusesTheFold() {
        assertThat(fold(merge("a", 1), merge("a", 1))).containsExactly(Status.LATER, Status.LATER);
        assertThat(total()).isNull();
    }

    @Test
    void anOverflowRefusesTheFoldAndFailsOnlyItsOwnCall() {
        group.send(merge("first", Long.MAX_VALUE - 1));
        assertThat(fold(merge("a", 1), merge("b", 1))).containsExactly(Status.LATER, Status.LATER);
        assertThat(group.call(merge("a", 1))).isNull();
        assertThat(group.call(merge("b", 1))).isEqualTo(Status.OVERFLOW);
    }

    private static CallView merge(String client, long value) {
        return named(client, 1).call("map", "m", "merge", "k", new long[] {value});
    }

    private long[] total() {
        return (long[]) group.call(Caller.reader().call("map", "m", "get", "k"));
    }

    private List<Object> fold(CallView... calls) {
        Folds folds = new Folds();
        for (int i = 0; i < calls.length; i++) {
            assertThat(folds.offer(calls[i], 0, 1, FIRST_TAG + i)).isTrue();
        }
        ByteWriter folded = new ByteWriter();
        folds.drain(folded, new ByteWriter());
        group.state.applyFolds(new ByteReader(folded.toArray()), false, group.inbox);
        return LongStream.range(FIRST_TAG, FIRST_TAG + calls.length)
                .mapToObj(group::answer)
                .toList();
    }
}
