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
import io.muster.node.wire.Pledge;
import io.muster.protocol.Payload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A home offers ahead a key that no other has, and dies. */
class OffersAheadTest {
    private static final int DEAD_HOME = 0;
    private static final int FLEET = 5;

    private final Gatherings pullsFail = new Gatherings(
            new Pulls(DEAD_HOME, null, Runnable::run, null, null, null, 0, 0),
            new Adders(Runnable::run, Runnable::run, Payload.BULK_BYTES),
            new Rows(DEAD_HOME, null, 0),
            new PathCounters(),
            1 << 30);
    private final GroupOffers offers = new GroupOffers(
            new OversizeTotalsTest.NeverLogs(),
            pullsFail,
            NodeSettings.defaults(1 << 30),
            new PathCounters(),
            (_, _) -> {});

    @BeforeEach
    void offerAhead() {
        offers.homesOf(FLEET).onPledge(1, Pledge.made(FLEET), 0);
        offers.take(DEAD_HOME, notice(Form.OFFER, FLEET), 0, null);
        offers.turn(0, 2);
        assertThat(offers.isIdle()).isFalse();
    }

    @Test
    void aCopyOfItsMemberDoesNotWaitForIt() {
        List<Payload> probes = new ArrayList<>();
        offers.take(1, notice(Form.PROBE, PileNotice.UNFINISHED), 1, probes::add);
        offers.turn(1, 2);
        offers.turn(2, 2);
        assertThat(probes).hasSize(1);
    }

    @Test
    void itIsForgottenEvenIfNoCopyComes() {
        offers.turn(10_000, 2);
        assertThat(offers.isIdle()).isTrue();
    }

    private static PileNotice notice(Form form, int fleet) {
        return new PileNotice(form, 1, 7, false, true, Payload.BULK_BYTES, Payload.EMPTY, fleet, null);
    }
}
