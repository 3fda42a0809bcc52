package io.muster.node.combine;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.NodeClock;
import io.muster.node.env.NodeSettings;
import io.muster.node.pile.Adders;
import io.muster.node.pile.Gatherings;
import io.muster.node.pile.Pulls;
import io.muster.node.pile.Rows;
import io.muster.node.status.PathCounters;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.node.wire.PileNotice;
import io.muster.node.wire.PileVerdict;
import io.muster.objects.core.Partial;
import io.muster.objects.vectors.Pages;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Payload;
import io.muster.state.api.StateView;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nothing that would fit no packet is sent or logged, and nobody is left waiting for it. */
class OversizeTotalsTest {
    private final Adders adders = new Adders(Runnable::run, Runnable::run, Payload.BULK_BYTES);
    private final HomePiles piles = Totals.newHome(0, 0);
    private final PileSender sender =
            new PileSender(piles, new NoRoutes(), adders, new NodeClock(() -> 0), new PathCounters());

    @Test
    void aHomeGivesUpATotalThatHasOutgrownItsEstimate() {
        HomePile pile = pileOf(Pulls.MOST_ANSWER_BYTES);

        assertThat(pull(pile).length()).isZero();
        assertThat(pile.isSettled()).isTrue();
        assertThat(piles.memory.heldBytes()).isZero();
    }

    @Test
    void totalsThatFitOnlyOneByOneAreAnsweredSo() {
        int half = Pulls.MOST_ANSWER_BYTES / 2;
        HomePile first = pileOf(half);
        HomePile second = pileOf(half);

        assertThat(pull(first, second).length()).isBetween(half, Pulls.MOST_ANSWER_BYTES);
        assertThat(pull(second).length()).isBetween(half, Pulls.MOST_ANSWER_BYTES);
    }

    @Test
    void aPrimaryTellsTheHomesOfSuchASumToComeApart() {
        Pulls pulls = new Pulls(0, null, null, null, null, null, 0, 0);
        Gatherings gatherings = new Gatherings(pulls, adders, new Rows(0, null, 0), new PathCounters(), 0);
        List<PileVerdict> verdicts = new ArrayList<>();
        GroupOffers offers = new GroupOffers(
                new NeverLogs(),
                gatherings,
                NodeSettings.defaults(1 << 30),
                new PathCounters(),
                (_, verdict) -> verdicts.add(verdict));
        Payload sum = Payload.of(new byte[Pulls.MOST_ANSWER_BYTES + 1]);

        offers.take(
                1,
                new PileNotice(
                        PileNotice.Form.TOTAL, 1, 0, false, true, sum.length(), sum, PileNotice.UNFINISHED, null),
                0,
                null);
        offers.turn(0, 2);
        assertThat(verdicts).containsExactly(PileVerdict.WANTED_APART);
        assertThat(offers.isIdle()).isTrue();
    }

    private HomePile pileOf(int bytes) {
        CallView call = HomePilesTest.call("merge", "key", 1);
        var member = new EnvelopeWriter.Call(0, 0, 0, call.bytes(), 0, call.operationOffset(), call.argumentsOffset());
        HomePile pile = piles.add(call, new Overgrown(bytes), member, null, false);
        sender.turn();
        return pile;
    }

    private Payload pull(HomePile... wanted) {
        ByteWriter ids = new ByteWriter();
        List.of(wanted).forEach(pile -> ids.i64(pile.id));
        List<Payload> answers = new ArrayList<>();
        sender.serve(ids.toArray(), answers::add);
        return answers.getFirst();
    }

    private record Overgrown(int length) implements Partial {
        @Override
        public Object target() {
            return "key";
        }

        @Override
        public boolean absorb(Partial other, Pages pages) {
            return false;
        }

        @Override
        public void retain(Pages pages) {}

        @Override
        public int members() {
            return 1;
        }

        @Override
        public long bytes() {
            return Payload.BULK_BYTES;
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.reserve(length);
        }
    }

    private static final class NoRoutes implements PileSender.Routes {
        @Override
        public int groupOf(int slot) {
            return 0;
        }

        @Override
        public void forward(CallSection notices) {}

        @Override
        public void check(int[] groups) {}

        @Override
        public long unaskedBytes() {
            return 0;
        }
    }

    static final class NeverLogs implements LedGroup {
        @Override
        public boolean isStillLed() {
            return true;
        }

        @Override
        public boolean takesBulk() {
            return true;
        }

        @Override
        public boolean log(Payload run, Runnable applied) {
            throw new AssertionError("logged " + run);
        }

        @Override
        public long appliedIndex() {
            return 0;
        }

        @Override
        public StateView view() {
            return null;
        }
    }
}
