package io.muster.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.muster.node.env.Lane;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.server.net.DirectMemory;
import io.muster.server.net.Transport;
import io.muster.server.peer.PeerHello;
import io.muster.server.peer.PeerNetwork.Bounds;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@ParameterizedClass
@ValueSource(strings = {"best", "nio"})
@Tag("slow")
class LinksTest {
    private static final Bounds ROOMY = new Bounds(256 << 20, 60_000);

    @Parameter
    String transport;

    private final List<AutoCloseable> opened = new ArrayList<>();

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
        opened.clear();
    }

    @Test
    void anAnswerTakesTheSameConnection() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Endpoint bob = node(1, ROOMY);
        ada.send(bob, (byte) 1);
        assertThat(bob.nextPacket()).containsExactly(1);
        bob.send(ada, (byte) 2);
        assertThat(ada.nextPacket()).containsExactly(2);
        assertThat(ada.acceptedConnections()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"7, 7, true", "7, 8, true", "8, 7, false", "8, 8, true"})
    void aPinnedNodeRefusesPeersOfThePreviousRelease(int least, int peersHighest, boolean isAnswered) throws Exception {
        Endpoint ada = node(0, ROOMY);
        ada.leastVersion = least;
        Socket peer = connect(ada);
        peer.getOutputStream()
                .write(new PeerHello("test", 1, 0, Lane.DATA, Endpoint.freeAddress(), peersHighest).encode());

        assertThat(nextFrame(peer)).startsWith(isAnswered ? Frames.PEER_HELLO : Frames.GOODBYE);
    }

    @ParameterizedTest
    @CsvSource({"6, 7", "7,", "7, 8", "8, 9"})
    void aWelcomeEchoesTheVersionThatTheHelloBeganWith(int greeted, Integer highest) throws Exception {
        ByteReader welcome = new ByteReader(answerToHello(greeted, highest));

        assertThat(welcome.u8()).isEqualTo(Frames.WELCOME);
        assertThat(welcome.varint()).isEqualTo(greeted);
    }

    @Test
    void aClientOfVersion6IsRefusedWithBothVersions() throws Exception {
        assertThat(answerToHello(6, null))
                .startsWith(Frames.GOODBYE)
                .asString()
                .contains("version 8", "version 6", "upgrade the client");
    }

    private byte[] answerToHello(int greeted, Integer highest) throws Exception {
        ByteWriter hello = new ByteWriter();
        int begun = Frames.begin(hello, Frames.HELLO);
        hello.i32(Frames.MAGIC).varint(greeted).text("");
        if (highest != null) {
            hello.varint(highest);
        }
        hello.endSection(begun);
        Socket client = connect(node(0, ROOMY));
        client.getOutputStream().write(hello.toArray());
        return nextFrame(client);
    }

    @Test
    void aLinkOpensWhileTheRelaysAreStalled() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Endpoint bob = node(1, ROOMY);
        CompletableFuture<Void> thaw = new CompletableFuture<>();
        opened.addFirst(() -> thaw.complete(null));
        bob.host.thread().execute(thaw::join);
        ada.send(bob, (byte) 1);
        assertThat(bob.nextPacket()).containsExactly(1);
    }

    @Test
    void framesThatComeWithTheHelloReachTheRelay() throws Exception {
        int pings = 5000;
        ByteWriter frames = hello();
        for (int i = 0; i < pings; i++) {
            frames.endSection(Frames.begin(frames, Frames.PING));
        }
        Socket client = connect(node(0, ROOMY));
        client.getOutputStream().write(frames.toArray());
        assertThat(nextFrame(client)).startsWith(Frames.WELCOME);
        for (int i = 0; i < pings; i++) {
            assertThat(nextFrame(client)).startsWith(Frames.PONG);
        }
    }

    @Test
    void simultaneousDialsLoseNothingAndLeaveOneConnection() throws Exception {
        for (int round = 0; round < 30; round++) {
            Endpoint ada = node(0, ROOMY);
            Endpoint bob = node(1, ROOMY);
            for (byte i = 0; i < 20; i++) {
                (round % 2 == 0 ? ada : bob).send(round % 2 == 0 ? bob : ada, i);
                (round % 2 == 0 ? bob : ada).send(round % 2 == 0 ? ada : bob, i);
            }
            for (byte i = 0; i < 20; i++) {
                assertThat(ada.nextPacket()).containsExactly(i);
                assertThat(bob.nextPacket()).containsExactly(i);
            }
            awaitConnections(1, ada, bob);
            assertThat(ada.brokenLinks).isEmpty();
            assertThat(bob.brokenLinks).isEmpty();
            closeAll();
        }
    }

    @Test
    void pacedPacketsArriveInOrderWithoutALaterOneToPushThem() throws Exception {
        Endpoint ada = node(0, ROOMY);
        List<Endpoint> others = new ArrayList<>();
        for (int id = 1; id <= 6; id++) {
            others.add(node(id, ROOMY));
        }
        for (long end = System.nanoTime() + SECONDS.toNanos(1) / 2; System.nanoTime() < end; ) {
            for (Endpoint other : others) {
                ada.sendSoon(other, (byte) 1);
                ada.sendSoon(other, (byte) 2);
                ada.send(other, (byte) 3);
                ada.sendSoon(other, (byte) 4);
            }
            for (Endpoint other : others) {
                for (byte i = 1; i <= 4; i++) {
                    assertThat(other.nextPacket()).containsExactly(i);
                }
            }
        }
    }

    @Test
    void theLargestPacketArrivesWhole() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Endpoint bob = node(1, ROOMY);
        byte[] packet = new byte[40 << 20];
        new Random(1).nextBytes(packet);
        ada.send(bob, packet);
        assertThat(Arrays.mismatch(bob.nextPacket(), packet)).isEqualTo(-1);
    }

    @Test
    void aPeersDeathIsReportedWithoutAnotherSend() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Endpoint bob = node(1, ROOMY);
        ada.send(bob, (byte) 1);
        bob.nextPacket();
        opened.remove(bob);
        bob.close();
        assertThat(ada.brokenLinks.poll(20, SECONDS)).isEqualTo(1);
    }

    @Test
    void aPeerThatStopsReadingBreaksItsLinkInsteadOfFillingMemory() throws Exception {
        Endpoint ada = node(0, new Bounds(4 << 20, 60_000));
        Endpoint bob = node(1, ROOMY);
        ada.send(bob, (byte) 1);
        bob.nextPacket();
        CompletableFuture<Void> thaw = new CompletableFuture<>();
        bob.nodeThread.execute(thaw::join);
        byte[] packet = new byte[1 << 20];
        for (int i = 0; i < 64; i++) {
            ada.send(bob, packet);
        }
        Integer broken = ada.brokenLinks.poll(20, SECONDS);
        thaw.complete(null);
        assertThat(broken).isEqualTo(1);
    }

    @Test
    void aLargePacketWaitsForRoomWhichAPeerThatStallsMustGiveUp() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Socket stalled = connect(ada);
        stalled.getOutputStream().write(new PeerHello("test", 1, 0, Lane.BULK, Endpoint.freeAddress()).encode());
        assertThat(stalled.getInputStream().read()).isNotNegative();
        // More than the sockets buffer, so that the node has begun on it when this returns.
        stalled.getOutputStream()
                .write(new ByteWriter().i32(50 << 20).raw(new byte[40 << 20]).toArray());

        Endpoint bob = node(2, ROOMY);
        byte[] large = bulkPacket(0, 1000);
        bob.sendBulk(ada, bulkPacket(0, 100));
        assertThat(ada.nextPacket()).hasSameSizeAs(bulkPacket(0, 100));
        bob.sendBulk(ada, large);
        assertThat(Arrays.equals(ada.nextPacket(), large)).isTrue();
        assertThat(ada.brokenLinks.poll(20, SECONDS)).isEqualTo(1);
    }

    @Test
    void aPartOfAPacketCountsAsAnArrival() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Socket slow = connect(ada);
        slow.getOutputStream().write(new PeerHello("test", 1, 0, Lane.BULK, Endpoint.freeAddress()).encode());
        assertThat(slow.getInputStream().read()).isNotNegative();
        slow.getOutputStream().write(new ByteWriter().i32(1 << 20).toArray());

        for (int part = 0; part < 3; part++) {
            long before = ada.bulkArrivalsFrom(1);
            slow.getOutputStream().write(new byte[100]);
            while (ada.bulkArrivalsFrom(1) == before) {
                Thread.sleep(1);
            }
        }

        assertThat(ada.packets).isEmpty();
        assertThat(ada.bulkArrivalsFrom(2)).isZero();
    }

    @Test
    void oneLaneIsResetWithoutTheOthers() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Endpoint bob = node(1, ROOMY);
        ada.send(bob, (byte) 1);
        ada.sendBulk(bob, (byte) 1);
        bob.nextPacket();
        bob.nextPacket();

        ada.resetBulk(bob);

        assertThat(bob.brokenLinks.poll(20, SECONDS)).isZero();
        awaitConnections(1, ada, bob);
    }

    @Test
    void linksThatAreEachWithinTheirBoundShareOneTotal() throws Exception {
        long total = 2 * PooledByteBufAllocator.DEFAULT.pinnedDirectMemory() + (32 << 20);
        Endpoint ada = node(0, new Bounds(256 << 20, 60_000, 32 << 20, new DirectMemory(total)));
        CompletableFuture<Void> thaw = new CompletableFuture<>();
        List<Endpoint> frozen = List.of(node(1, ROOMY), node(2, ROOMY), node(3, ROOMY));
        try {
            for (Endpoint peer : frozen) {
                ada.send(peer, (byte) 1);
                peer.nextPacket();
                peer.nodeThread.execute(thaw::join);
            }
            byte[] packet = new byte[1 << 20];
            for (int i = 0; i < 64; i++) {
                frozen.forEach(peer -> ada.send(peer, packet));
                assertThat(frozen.stream().mapToLong(ada::backlogTo).sum()).isLessThan(total);
            }
            assertThat(ada.brokenLinks.poll(20, SECONDS)).isNotNull();
        } finally {
            thaw.complete(null);
        }
    }

    @Test
    void bulkPacketsKeepTheirOrderBothWaysThoughBothEndsDialAtOnce() throws Exception {
        Endpoint ada = node(0, ROOMY);
        List<Endpoint> others = List.of(node(1, ROOMY), node(2, ROOMY), node(3, ROOMY));
        for (int i = 0; i < 20; i++) {
            for (Endpoint other : others) {
                ada.sendBulk(other, bulkPacket(others.indexOf(other), i));
                other.sendBulk(ada, bulkPacket(others.indexOf(other), i));
            }
        }
        int[] heardFrom = new int[others.size()];
        for (int i = 0; i < 20; i++) {
            for (Endpoint other : others) {
                assertThat(Arrays.mismatch(other.nextPacket(), bulkPacket(others.indexOf(other), i)))
                        .isEqualTo(-1);
                byte[] packet = ada.nextPacket();
                assertThat(Arrays.mismatch(packet, bulkPacket(packet[0], heardFrom[packet[0]]++)))
                        .isEqualTo(-1);
            }
        }
        assertThat(ada.brokenLinks).isEmpty();
    }

    @Test
    void bulkForABusyNodeStaysWithItsSenderAsBacklog() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Endpoint bob = node(1, ROOMY);
        CompletableFuture<Void> thaw = new CompletableFuture<>();
        bob.nodeThread.execute(thaw::join);
        byte[] packet = new byte[1 << 20];
        for (int i = 0; i < 96; i++) {
            ada.sendBulk(bob, packet);
        }
        Thread.sleep(500);
        long backlog = ada.backlogTo(bob);
        thaw.complete(null);
        assertThat(backlog).isGreaterThan(16 << 20);

        for (int i = 0; i < 96; i++) {
            assertThat(bob.nextPacket().length).isEqualTo(packet.length);
        }
        while (ada.backlogTo(bob) > 0) {
            Thread.sleep(5);
        }
        assertThat(ada.brokenLinks).isEmpty();
    }

    @Test
    void aBrokenBulkLinkIsReportedAndOpensAgain() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Endpoint bob = node(1, ROOMY);
        ada.sendBulk(bob, (byte) 1);
        bob.nextPacket();
        bob.reset(ada);
        assertThat(ada.brokenLinks.poll(20, SECONDS)).isEqualTo(1);

        byte[] packet;
        do {
            ada.sendBulk(bob, (byte) 2);
        } while ((packet = bob.packets.poll(100, MILLISECONDS)) == null);
        assertThat(packet).containsExactly(2);
    }

    @Test
    void anIdleLinkClosesQuietlyAndOpensAgain() throws Exception {
        Endpoint ada = node(0, new Bounds(1 << 20, 300));
        Endpoint bob = node(1, ROOMY);
        ada.send(bob, (byte) 1);
        bob.nextPacket();
        awaitConnections(0, ada, bob);

        bob.send(ada, (byte) 2);
        assertThat(ada.nextPacket()).containsExactly(2);
        assertThat(ada.brokenLinks).isEmpty();
        assertThat(bob.brokenLinks).isEmpty();
    }

    @Test
    void aBusyLinkOpensTheBulkLinkBeforeABacklogNeedsIt() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Endpoint bob = node(1, ROOMY);
        for (int i = 0; i < 1000; i++) {
            ada.send(bob, (byte) 1);
            bob.nextPacket();
        }
        awaitConnections(2, ada, bob);

        ada.sendBulk(bob, (byte) 2);
        assertThat(bob.nextPacket()).containsExactly(2);
        assertThat(bob.acceptedConnections()).isEqualTo(2);
    }

    @Test
    void aBusyLinkHasAHighDescriptorUntilItCloses() throws Exception {
        assumeTrue(transport().name().equals("epoll")
                && Descriptors.ofThisProcess().maxClients() > 12_100);
        Endpoint ada = node(0, ROOMY);
        Endpoint bob = node(1, ROOMY);
        ada.sendControl(bob, (byte) 0);
        bob.nextPacket();
        for (int i = 0; i < 1000; i++) {
            ada.send(bob, (byte) 1);
            bob.nextPacket();
        }
        assertThat(highDescriptors()).as("its own, and the control link's").isEqualTo(2);

        // A busy link also dials a bulk one, and a reset lets a dial go on.
        ada.sendBulk(bob, (byte) 2);
        assertThat(bob.nextPacket()).containsExactly(2);

        ada.reset(bob);
        awaitConnections(0, ada, bob);
        assertThat(highDescriptors()).isZero();
    }

    private static long highDescriptors() {
        return Arrays.stream(new File("/proc/self/fd").list())
                .filter(number -> Integer.parseInt(number) >= 16_000)
                .count();
    }

    @Test
    void anotherClusterOrAnotherNodeAtTheAddressGetsNoPacket() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Endpoint stranger = open(new Endpoint("other", 1, ROOMY, transport()));
        Endpoint cyd = node(2, ROOMY);
        for (Endpoint wrong : List.of(stranger, cyd)) {
            ada.send(1, wrong.address, (byte) 1);
            assertThat(ada.brokenLinks.poll(20, SECONDS)).isEqualTo(1);
            assertThat(wrong.packets).isEmpty();
        }
        assertThat(cyd.sightings.poll(20, SECONDS)).isEqualTo("0 at " + ada.address);
        assertThat(stranger.sightings).isEmpty();
    }

    @Test
    void twoProcessesOfOneNodeDoNotTakeEachOthersLinks() throws Exception {
        Endpoint ada = node(0, ROOMY);
        List<Endpoint> twins = List.of(node(1, ROOMY), node(1, ROOMY));
        for (Endpoint twin : twins) {
            twin.send(ada, (byte) 1);
            ada.nextPacket();
        }
        for (Endpoint twin : twins) {
            ada.send(twin, (byte) twins.indexOf(twin));
            assertThat(twin.nextPacket()).containsExactly(twins.indexOf(twin));
        }
        assertThat(ada.brokenLinks).isEmpty();
    }

    @Test
    void clientsPastTheLimitAreToldSoAndPeersStillGetIn() throws Exception {
        Endpoint ada = node(0, ROOMY);
        Socket first = null;
        for (int i = 0; i < ada.descriptors.maxClients(); i++) {
            Socket client = connect(ada);
            first = first == null ? client : first;
            assertThat(answerToHello(client)[0]).isEqualTo((byte) Frames.WELCOME);
        }
        assertThat(answerToHello(connect(ada))).startsWith(Frames.GOODBYE, Status.NOT_SENT.code());

        node(1, ROOMY).send(ada, (byte) 1);
        assertThat(ada.nextPacket()).containsExactly(1);

        first.close();
        while (ada.descriptors.clients().availablePermits() == 0) {
            Thread.sleep(5);
        }
        assertThat(answerToHello(connect(ada))[0]).isEqualTo((byte) Frames.WELCOME);
    }

    @Test
    void shortcutsGetOnlyHalfOfTheClientsDescriptors() throws Exception {
        Endpoint ada = node(0, ROOMY);
        for (int i = 0; i <= ada.descriptors.maxClients() / 2; i++) {
            Socket client = connect(ada);
            assertThat(answerToHello(client)[0]).isEqualTo((byte) Frames.WELCOME);
            client.getOutputStream().write(new byte[] {1, 0, 0, 0, Frames.SHORTCUT});
            assertThat((int) client.getInputStream().readNBytes(Integer.BYTES + 1)[Integer.BYTES])
                    .isEqualTo(i < ada.descriptors.maxClients() / 2 ? Frames.OFFER : Frames.GOODBYE);
        }
    }

    private static byte[] bulkPacket(int peer, int number) {
        byte[] packet = new byte[1 + number * 20_000];
        new Random(number).nextBytes(packet);
        packet[0] = (byte) peer;
        return packet;
    }

    private static ByteWriter hello() {
        ByteWriter hello = new ByteWriter();
        int begun = Frames.begin(hello, Frames.HELLO);
        hello.i32(Frames.MAGIC).varint(Frames.VERSION).text("").endSection(begun);
        return hello;
    }

    private static byte[] answerToHello(Socket client) throws IOException {
        client.getOutputStream().write(hello().toArray());
        return nextFrame(client);
    }

    private static byte[] nextFrame(Socket client) throws IOException {
        return client.getInputStream()
                .readNBytes(new ByteReader(client.getInputStream().readNBytes(4)).i32());
    }

    private static void awaitConnections(int count, Endpoint one, Endpoint other) throws InterruptedException {
        while (one.acceptedConnections() + other.acceptedConnections() != count) {
            Thread.sleep(5);
        }
    }

    private Socket connect(Endpoint node) throws IOException {
        return open(new Socket(node.address.host(), node.address.port()));
    }

    private Endpoint node(int id, Bounds bounds) {
        return open(new Endpoint("test", id, bounds, transport()));
    }

    private Transport transport() {
        return transport.equals("nio") ? Transport.nio() : Transport.best();
    }

    private <T extends AutoCloseable> T open(T resource) {
        opened.add(resource);
        return resource;
    }
}
