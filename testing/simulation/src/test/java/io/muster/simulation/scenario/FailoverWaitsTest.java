package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;

import io.muster.node.env.Lane;
import org.junit.jupiter.api.Test;

/** The worst wait, in simulated time, of callers on every node while the primary fails. It is all timeouts. */
class FailoverWaitsTest extends WaitsStory {
    @Test
    void aKilledPrimary() {
        a.crash();
        assertNobodyWaits(50);
    }

    @Test
    void aSilentPrimary() {
        a.cutPower();
        assertNobodyWaits(600);
    }

    @Test
    void aPrimaryThatCannotHear() {
        network.drop(packet -> packet.to().equals(a));
        assertNobodyWaits(600);
    }

    @Test
    void aPrimaryThatOnlyItsClientsCanReach() {
        network.drop(around(a));
        assertNobodyWaits(600);
    }

    @Test
    void aPrimaryThatOneNodeCannotReach() {
        network.drop(between(a, c));
        assertNobodyWaits(350);
    }

    @Test
    void aClientThatCannotMoveIsRoutedRoundTheGap() {
        call(clientOnlyOf(c));
        network.drop(between(a, c));
        assertNobodyWaits(350);
    }

    @Test
    void oneStalledConnection() {
        call(clientOnlyOf(c));
        network.hold(between(a, c).and(packet -> packet.lane() == Lane.DATA));
        assertNobodyWaits(350);
    }
}
