package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.kernel.Dice;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nine nodes, and a client whose home holds no replica of the group that A leads. */
class ShortcutStoriesTest extends Story {
    private static final long PAUSE = 20 * MILLISECOND;

    private final SimulatedClient client = clientAwayFromTheGroup();
    private final Machine home = client.openSockets().getFirst().machine();
    private boolean adding = true;
    private long adds;
    private long worstWait;

    @Override
    Setup setup() {
        return new Setup(9).groups(1, 3);
    }

    @Test
    void aBusyClientCallsThePrimaryItself() {
        addSteadily(client);
        world.runFor(SECOND);
        assertThat(client.openSockets()).hasSize(1);
        assertThat(homePassesCallsOn()).isTrue();

        world.runFor(3 * SECOND);
        assertThat(machinesOf(client)).containsExactly(home, a);
        assertThat(homePassesCallsOn()).isFalse();
        assertEachAddCountedOnce();
    }

    @Test
    void otherClientsKeepToOneConnection() {
        SimulatedClient pinned = clientOnlyOf(home);
        addSteadily(pinned);
        waitAndAdd();
        world.runFor(10 * SECOND);

        assertThat(machinesOf(pinned)).containsExactly(home);
        assertThat(machinesOf(client)).containsExactly(home);
    }

    @Test
    void aClientWhoseCallsAreSlowOpensNone() {
        for (int call = 0; call < 500; call++) {
            if (call % 10 == 0) {
                client.openSockets().getFirst().stallReplies(9 * PAUSE);
            }
            client.call(ADD);
            world.runFor(PAUSE);
        }
        assertThat(machinesOf(client)).containsExactly(home);
    }

    @Test
    void aHotGroupIsLeftToTheHomesUntilItCools() {
        takeTheShortcut();
        SimulatedClient crowd = clientOnlyOf(b);
        for (int millis = 0; millis < 1500; millis++) {
            Stream.generate(() -> crowd.muster().counter("other").getAsync())
                    .limit(25)
                    .forEach(crowd::follow);
            world.runFor(MILLISECOND);
        }
        assertThat(homePassesCallsOn()).isTrue();

        world.runFor(80 * SECOND);
        assertThat(homePassesCallsOn()).isFalse();
        assertEachAddCountedOnce();
    }

    @Test
    void aCallWhoseReplyIsLostCountsOnce() {
        ClientSocket shortcut = takeTheShortcut();
        shortcut.stallReplies(SECOND);
        world.runFor(3 * PAUSE);
        shortcut.sever();
        world.runFor(10 * SECOND);

        assertThat(homePassesCallsOn()).isFalse();
        assertEachAddCountedOnce();
    }

    @Test
    void aStalledCallGoesByWayOfHomeAndItsLateCopyDoesNothing() {
        takeTheShortcut().stallCalls(2 * SECOND);
        world.runFor(3 * SECOND);

        assertThat(worstWait / MILLISECOND).isBetween(200L, 250L);
        assertEachAddCountedOnce();
    }

    @Test
    void aSilentShortcutIsLeftThoughEveryCallOnItMeetsItsDeadlineFirst() {
        ClientSocket shortcut = takeTheShortcut();
        adding = false;
        world.runFor(2 * PAUSE);
        shortcut.stallCalls(10 * SECOND);
        Muster impatient = client.muster().withDeadline(Duration.ofMillis(150));
        resultOf(client.call(ADD, impatient, null));
        world.runFor(100 * MILLISECOND);

        assertThat(resultOf(client.call(ADD, impatient, null)).isOk()).isTrue();
    }

    @Test
    void aPrimarysPowerLossCostsNoMoreThanItsElection() {
        takeTheShortcut();
        a.cutPower();
        world.runFor(3 * SECOND);

        assertThat(worstWait / MILLISECOND).isLessThan(700);
        assertEachAddCountedOnce();
    }

    @Test
    void aPlannedStopCostsNoWait() {
        takeTheShortcut();
        a.stopGracefully();
        world.runFor(3 * SECOND);

        assertThat(worstWait / MILLISECOND).isLessThan(100);
        assertEachAddCountedOnce();
    }

    @Test
    void anUnusedShortcutIsClosed() {
        takeTheShortcut();
        adding = false;
        world.runFor(61 * SECOND);

        assertThat(machinesOf(client)).containsExactly(home);
    }

    @Test
    void closingEndsAShortcutAndItsCall() {
        takeTheShortcut().stallReplies(SECOND);
        adding = false;
        world.runFor(PAUSE);
        Answer unfinished = client.call(ADD);
        client.muster().close();

        assertThat(resultOf(unfinished).isOk()).isFalse();
        world.runFor(SECOND);
        assertThat(client.openSockets()).isEmpty();
    }

    @Test
    void everyAddCountsOnceThroughRandomFaults() {
        List<SimulatedClient> clients =
                Stream.generate(this::clientAwayFromTheGroup).limit(4).toList();
        clients.forEach(one -> addSteadily(one));
        Dice dice = world.newDice();
        int shortcutsHit = 0;
        for (int fault = 0; fault < 40; fault++) {
            world.runFor(dice.spread(100 * MILLISECOND, 8 * SECOND));
            List<ClientSocket> sockets =
                    clients.get(dice.nextInt(clients.size())).openSockets();
            ClientSocket socket = sockets.get(dice.nextInt(sockets.size()));
            shortcutsHit += sockets.size() - 1;
            switch (dice.nextInt(4)) {
                case 0 -> socket.sever();
                case 1 -> socket.stallCalls(dice.spread(10 * MILLISECOND, 3 * SECOND));
                case 2 -> socket.stallReplies(dice.spread(10 * MILLISECOND, 3 * SECOND));
                default -> {
                    restart(socket.machine());
                    untilHealthy();
                }
            }
        }
        assertThat(shortcutsHit).isGreaterThan(5);
        assertEachAddCountedOnce();
    }

    private SimulatedClient clientAwayFromTheGroup() {
        while (true) {
            SimulatedClient drawn = cluster.connect("client", null);
            resultOf(drawn.call(GET));
            world.runFor(300 * MILLISECOND); // It may move to a fairer home.
            if (drawn.openSockets().getFirst().machine().replicas().isEmpty()) {
                return drawn;
            }
        }
    }

    private ClientSocket takeTheShortcut() {
        addSteadily(client);
        world.runFor(4 * SECOND);
        assertThat(homePassesCallsOn()).isFalse();
        return client.openSockets().getLast();
    }

    private void addSteadily(SimulatedClient adder) {
        long began = world.now();
        adds++;
        adder.call(ADD).then(result -> {
            assertThat(result.isOk() || !adding).as("%s", result).isTrue();
            worstWait = Math.max(worstWait, world.now() - began);
            adder.process().after(PAUSE, () -> {
                if (adding) {
                    addSteadily(adder);
                }
            });
        });
    }

    /** As a round's worker does. */
    private void waitAndAdd() {
        client.follow(client.muster().barrier("step", 1).awaitAsync())
                .then(_ -> client.call(ADD).then(_ -> waitAndAdd()));
    }

    private boolean homePassesCallsOn() {
        AtomicInteger packets = new AtomicInteger();
        Cut watch = network.drop(packet -> {
            if (packet.from().equals(home) && packet.to().equals(a) && packet.lane() == Lane.DATA) {
                packets.incrementAndGet();
            }
            return false;
        });
        world.runFor(5 * PAUSE);
        watch.heal();
        return packets.get() > 2;
    }

    private static List<Machine> machinesOf(SimulatedClient client) {
        return client.openSockets().stream().map(ClientSocket::machine).toList();
    }

    private void assertEachAddCountedOnce() {
        adding = false;
        world.runFor(5 * SECOND);
        assertReturns(send(GET), adds);
    }
}
