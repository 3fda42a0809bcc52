package io.muster.node.combine;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.NodeClock;
import io.muster.node.pile.Adders;
import io.muster.node.status.PathCounters;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.PileNotice;
import io.muster.node.wire.Pledge;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PileRemindersTest implements PileSender.Routes {
    private final List<PileNotice> notices = new ArrayList<>();

    /** A group would log a probe without members, and then skip the calls behind it as malformed. */
    @Test
    void aPileThatAnAdderHasJustEmptiedIntoAnotherIsNotProbed() {
        HomePiles piles = Totals.newHome(0, 0);
        Adders slowToReport = new Adders(Runnable::run, _ -> {}, Payload.BULK_BYTES);
        PileSender sender = new PileSender(piles, this, slowToReport, new NodeClock(() -> 0), new PathCounters());
        double[] vector =
                IntStream.range(0, Payload.BULK_BYTES).mapToDouble(Math::sqrt).toArray();
        for (int party = 0; party < 2; party++) {
            Totals.add(piles, 0, party, HomePilesTest.callOf("allreduce", "reduce", 2, party, 0, "sum", vector));
        }
        sender.turn();
        assertThat(notices).extracting(PileNotice::id).containsExactly(1L, 2L);
        notices.clear();

        sender.serve(new ByteWriter().i64(1).i64(2).toArray(), _ -> {});
        sender.remind(0);
        sender.turn();
        assertThat(notices).extracting(PileRemindersTest::membersOf).containsExactly(2);
    }

    private static int membersOf(PileNotice probe) {
        Payload body =
                probe.envelope().slice(Envelopes.HEADER_BYTES, probe.envelope().length());
        return new Envelopes()
                .listOf(CombinedView.read(body.reader()).members())
                .size();
    }

    @Override
    public void forward(CallSection section) {
        var in = new ByteReader(section.bytes(), section.offset(), section.length());
        in.list(Pledge::read);
        while (in.hasMore()) {
            notices.add(PileNotice.read(in));
        }
    }

    @Override
    public int groupOf(int slot) {
        return 0;
    }

    @Override
    public void check(int[] groups) {}

    @Override
    public long unaskedBytes() {
        return 0;
    }
}
