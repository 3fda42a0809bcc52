package io.muster.node.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.wire.Envelopes;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Replies;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateRepliesTest {
    private static final int ITEM_BYTES = 1000;
    private static final int ORIGIN = Envelopes.origin(1, 0);

    private final List<Status> sent = new ArrayList<>();
    private final Replies outlet = new Replies() {
        @Override
        public void send(int origin, long tag, byte[] result) {
            sent.add(Status.of(result[0]));
        }

        @Override
        public void send(int origin, long tag, long value) {
            sent.add(Status.OK);
        }
    };
    private final LateReplies late = new LateReplies(outlet, 10 * ITEM_BYTES, () -> 0);

    @Test
    void copiesPastTheBoundAreAskedForAgainAndShortAnswersPass() {
        for (int waiter = 0; waiter < 100; waiter++) {
            late.send(ORIGIN, waiter, item());
        }
        late.send(ORIGIN, 100, Values.result(true));
        late.release();

        assertThat(sent.subList(0, 10)).containsOnly(Status.OK);
        assertThat(sent.subList(10, 100)).containsOnly(Status.LATER);
        assertThat(sent.get(100)).isEqualTo(Status.OK);
    }

    @Test
    void resultsThatCallsShareCountOnce() {
        List<byte[]> totals = List.of(item(), item());
        for (int party = 0; party < 100; party++) {
            late.send(ORIGIN, party, totals.get(party % 2));
        }
        late.release();

        assertThat(sent).hasSize(100).containsOnly(Status.OK);
    }

    private static byte[] item() {
        return Values.result(new byte[ITEM_BYTES]);
    }
}
