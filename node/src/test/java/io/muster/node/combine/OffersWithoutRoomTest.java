package io.muster.node.combine;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.NodeSettings;
import io.muster.node.pile.Adders;
import io.muster.node.pile.Gatherings;
import io.muster.node.pile.Pulls;
import io.muster.node.pile.Rows;
import io.muster.node.status.PathCounters;
import io.muster.node.wire.PileNotice;
import io.muster.node.wire.PileNotice.Form;
import io.muster.node.wire.PileVerdict;
import io.muster.protocol.Payload;
import io.muster.state.api.StateView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A primary has room for only one sum, and its log is slow. */
class OffersWithoutRoomTest {
    private static final int BYTES = Payload.BULK_BYTES;

    private final List<Runnable> unapplied = new ArrayList<>();

    @Test
    void pilesThatComeWhileASumIsLoggedArePulledTogether() {
        List<Integer> pilesInPulls = new ArrayList<>();
        Pulls pulls = new Pulls(0, null, Runnable::run, null, null, null, 0, 0);
        pulls.serve(Pulls.Service.TOTALS, (_, ids, answer) -> {
            pilesInPulls.add(ids.length / Long.BYTES);
            answer.accept(Payload.of(new byte[BYTES]));
        });
        var adders = new Adders(Runnable::run, Runnable::run, BYTES);
        var gatherings = new Gatherings(pulls, adders, new Rows(0, null, 0), new PathCounters(), BYTES);
        var offers = new GroupOffers(
                new SlowLog(), gatherings, NodeSettings.defaults(1 << 30), new PathCounters(), (_, _) -> {});

        for (int id = 1; id <= 4; id++) {
            offers.take(0, new PileNotice(Form.OFFER, id, 7, false, true, BYTES, Payload.EMPTY, 0, null), id, null);
            offers.turn(id, 2);
        }
        while (!unapplied.isEmpty()) {
            unapplied.removeFirst().run();
            offers.turn(5, 2);
        }

        assertThat(pilesInPulls).containsExactly(1, 3);
        assertThat(offers.isIdle()).isTrue();
    }

    @Test
    void aHomeHearsAtOnceOfAPileThatItsAnswerHadNoRoomFor() {
        Pulls pulls = new Pulls(0, null, Runnable::run, null, null, null, 0, 0);
        pulls.serve(Pulls.Service.TOTALS, (_, _, answer) -> answer.accept(Payload.of(new byte[BYTES])));
        var adders = new Adders(Runnable::run, Runnable::run, BYTES);
        var gatherings = new Gatherings(pulls, adders, new Rows(0, null, 0), new PathCounters(), BYTES);
        Map<OfferedPile.Id, PileVerdict> verdicts = new HashMap<>();
        var offers = new GroupOffers(
                new SlowLog(), gatherings, NodeSettings.defaults(1 << 30), new PathCounters(), verdicts::put);
        for (int id = 1; id <= 2; id++) {
            offers.take(0, new PileNotice(Form.OFFER, id, 7, false, true, BYTES, Payload.EMPTY, 0, null), 0, null);
        }

        offers.turn(0, 2);
        offers.keepsAfterAnswer(new OfferedPile.Id(0, 1), false);
        unapplied.forEach(Runnable::run);

        assertThat(verdicts).isEqualTo(Map.of(new OfferedPile.Id(0, 2), PileVerdict.LATER));
    }

    @ParameterizedTest
    @CsvSource({"true, 9", "false, 2"})
    void pilesThatMayHaveDifferentKeysAreGatheredOnlyAsFarAsTheyFitTogether(boolean hasOneLayout, int mostInAPull) {
        List<Integer> pilesInPulls = new ArrayList<>();
        Pulls pulls = new Pulls(0, null, Runnable::run, null, null, null, 0, 0);
        pulls.serve(Pulls.Service.TOTALS, (_, ids, answer) -> {
            pilesInPulls.add(ids.length / Long.BYTES);
            answer.accept(Payload.of(new byte[BYTES]));
        });
        var adders = new Adders(Runnable::run, Runnable::run, BYTES);
        var gatherings = new Gatherings(pulls, adders, new Rows(0, null, 0), new PathCounters(), BYTES);
        var offers = new GroupOffers(
                new SlowLog(), gatherings, NodeSettings.defaults(256 << 20), new PathCounters(), (_, _) -> {});
        for (int id = 1; id <= 9; id++) {
            offers.take(
                    0,
                    new PileNotice(Form.OFFER, id, 7, false, hasOneLayout, 4 << 20, Payload.EMPTY, 0, null),
                    0,
                    null);
        }

        for (offers.turn(0, 2); !unapplied.isEmpty(); offers.turn(0, 2)) {
            unapplied.removeFirst().run();
        }

        assertThat(pilesInPulls).startsWith(mostInAPull).allMatch(piles -> piles <= mostInAPull);
        assertThat(pilesInPulls.stream().mapToInt(Integer::intValue).sum()).isEqualTo(9);
    }

    private final class SlowLog implements LedGroup {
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
            return unapplied.add(applied);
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
