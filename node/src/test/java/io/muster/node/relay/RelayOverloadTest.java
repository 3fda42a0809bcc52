package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.flow.Credits.Fill;
import io.muster.node.wire.SystemCall;
import io.muster.node.wire.TagRanges;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelayOverloadTest {
    private static final int BUDGET = 1 << 20;
    private static final byte[] DONE = Values.result(0);

    private ScriptedHome home = new ScriptedHome(BUDGET);

    @Test
    void smallCallsPassLargerOnesThatWaitInTheirSockets() {
        List<Client> senders = clients(20);
        senders.forEach(sender -> sender.call("value", "set", 100_000));
        run(1);
        assertThat(home.forwarded).hasSizeLessThan(12);
        assertThat(senders.getLast().paused).isTrue();

        int before = home.forwarded.size();
        new Client().call("counter", "add", 0);
        run(1);
        assertThat(home.forwarded).hasSize(before + 1);

        run(500);
        assertThat(senders.getLast().frames).as("so that it stays").contains(Frames.PONG);
        answerUntilQuiet();
        assertThat(senders).allMatch(sender -> sender.statuses.equals(List.of(Status.OK)) && !sender.paused);
    }

    @Test
    void reportsOfStuckGroupsShareTheirPassesOverABacklog() {
        home = new ScriptedHome(256 << 20);
        Client sender = new Client();
        for (int i = 0; i < 20_000; i++) {
            sender.call("counter", "add", 0);
        }
        int[] passes = {0};
        ByteWriter own = new SystemCall("counter", "name", "get", List.of(), false).write(new ByteWriter());
        home.relay.taskPort().call(own, () -> passes[0]++, _ -> {});
        run(100);
        for (int i = 0; i < 1000; i++) {
            home.relay.moveOnFrom(0, 50);
            run(1);
        }
        assertThat(passes[0]).isBetween(1, 10);
        assertThat(sender.frames).contains(Frames.MOVE_ON);
    }

    @Test
    void roomForBulkIsGrantedInOrderAndPassesOnIfItIsNotUsed() {
        List<Client> senders = clients(3);
        senders.forEach(
                sender -> sender.send(new ByteWriter().u8(Frames.ROOM_WANTED).varint(BUDGET - 100)));
        run(200);
        assertThat(senders).map(Client::hasRoom).containsExactly(true, false, false);

        senders.getFirst().call("value", "set", BUDGET - 200);
        run(1);
        assertThat(senders).map(Client::hasRoom).containsExactly(true, false, false);
        answerUntilQuiet();
        assertThat(senders).map(Client::hasRoom).containsExactly(true, true, false);
        run(350);
        assertThat(senders).allMatch(Client::hasRoom).noneMatch(sender -> sender.paused);

        run(500);
        senders.get(1).call("value", "set", BUDGET - 200);
        run(1);
        answerUntilQuiet();
        assertThat(senders.get(1).statuses).as("of one that was late").containsExactly(Status.OK);
    }

    @Test
    void aTurnTakesOneBulkCallAndTheSmallOnesThatCameAfterTheRest() {
        home = new ScriptedHome(64 << 20);
        List<Client> senders = clients(5);
        senders.forEach(sender -> sender.call("value", "set", 500_000));
        senders.getLast().call("counter", "add", 0);
        assertThat(home.relay.turn()).as("wants another turn").isTrue();
        assertThat(home.forwarded).hasSize(2);
        home.relay.turn();
        assertThat(home.forwarded).hasSize(3);

        answerUntilQuiet();
        assertThat(senders).allMatch(sender -> sender.statuses.contains(Status.OK) && !sender.paused);
        assertThat(home.relay.budget.bulk.hasRoomFor(16 << 20, Fill.ALL)).isTrue();
    }

    @Test
    void aBulkCallWhoseClientLeftBeforeItsTurnHoldsNothingAfterwards() {
        home = new ScriptedHome(8 << 20);
        List<Client> senders = clients(3);
        senders.forEach(sender -> sender.call("barrier", "await", 500_000));
        senders.forEach(sender -> sender.session.closed());
        run(200);
        assertThat(home.relay.hasPending()).isFalse();
        assertThat(home.relay.budget.bulk.hasRoomFor(8 << 20, Fill.ALL)).isTrue();
    }

    @Test
    void lessBulkIsLetInWhileSmallCallsAreBeingMade() {
        home = new ScriptedHome(64 << 20);
        new Client().call("counter", "add", 0);
        run(1);
        answerUntilQuiet();
        List<Client> senders = clients(20);
        senders.forEach(
                sender -> sender.send(new ByteWriter().u8(Frames.ROOM_WANTED).varint(2_000_000)));
        assertThat(senders).filteredOn(Client::hasRoom).hasSize(8);
        run(300);
        assertThat(senders).allMatch(Client::hasRoom);
    }

    @Test
    void callsThatNoGroupAnswersMakeWayAndTheNodeItselfCanBeAskedAtOnce() {
        Client stuck = new Client();
        for (int i = 0; i < 40; i++) {
            stuck.call("value", "set", 100_000);
        }
        clients(3000).forEach(client -> client.call("counter", "add", 0));
        run(1);
        home.forwarded.clear();
        new Client().call(Operation.NODE_TYPE, "status", 0);
        assertThat(home.forwarded).hasSize(1);

        run(20_000);
        assertThat(stuck.paused).isFalse();
    }

    /** The reserve is held by calls that nobody answers, and the common share only for a moment. */
    @Test
    void aSmallCallInLineGetsInBeforeThoseThatComeAfterIt() {
        while (home.relay.shares.withRoom(true) == Share.RESERVE) {
            new Client().call("counter", "add", 0);
        }
        run(1);
        home.forwarded.clear();
        while (home.relay.shares.withRoom(true) == Share.COMMON) {
            new Client().call("counter", "add", 0);
        }
        Client early = new Client();
        early.call("counter", "add", 0);
        run(1);
        assertThat(early.paused).isTrue();

        answerUntilQuiet();
        Client late = new Client();
        late.call("counter", "add", 0);
        answerUntilQuiet();
        assertThat(late.statuses).containsExactly(Status.OK);
        assertThat(early.statuses).containsExactly(Status.OK);
        assertThat(early.paused).isFalse();
        assertThat(home.relay.shares.of(Share.RESERVE).hasLine()).isFalse();
        assertThat(home.relay.shares.of(Share.COMMON).hasRoomFor(BUDGET, Fill.ALL))
                .isTrue();
    }

    /** Far more than fit among the waiting: the rest are handed back, and are asked for again once waits end. */
    @Test
    void everyPartyArrivesThoughThereIsNoRoomForThemAllToWait() {
        int parties = 50_000;
        Client crowd = new Client();
        for (int i = 0; i < parties; i++) {
            crowd.call("barrier", "await", 0);
        }
        int arrived = 0;
        for (int turn = 0; turn < 100 && arrived < parties; turn++) {
            run(1);
            arrived += home.forwarded.size();
            home.answerAll(Status.PARKED.result(""));
        }
        assertThat(arrived).isEqualTo(parties);
        assertThat(crowd.statuses).as("asked for again meanwhile").hasSizeLessThan(parties / 50);

        home.relay.resend(0);
        for (int turn = 0; turn < 10_000 && crowd.statuses.size() < parties; turn++) {
            home.answerAll(DONE);
            run(1);
        }
        assertThat(crowd.statuses).hasSize(parties).containsOnly(Status.OK, Status.LATER);
    }

    @Test
    void aSmallReplyPassesBulkResultsThatClientsAreSlowToRead() {
        List<Client> readers = clients(100);
        readers.forEach(reader -> reader.call("value", "get", 0));
        readers.forEach(reader -> reader.behind = true);
        run(1);
        TagRanges tags = new TagRanges();
        home.forwarded.forEach(tag -> tags.add(tag, 1));
        home.forwarded.clear();
        home.relay.onSharedReplies(tags.bytes(), new ByteReader(Values.result(new byte[1 << 20])), null, 0, () -> {});
        Client small = new Client();
        small.call("counter", "get", 0);
        answerUntilQuiet();
        assertThat(small.statuses).containsExactly(Status.OK);
        assertThat(readers).filteredOn(reader -> !reader.statuses.isEmpty()).hasSizeBetween(1, 10);

        run(900);
        assertThat(readers).allMatch(reader -> reader.statuses.equals(List.of(Status.OK)));
    }

    private List<Client> clients(int count) {
        return Stream.generate(Client::new).limit(count).toList();
    }

    private void answerUntilQuiet() {
        do {
            home.answerAll(DONE);
            run(2);
        } while (!home.forwarded.isEmpty());
    }

    private void run(int millis) {
        for (int i = 0; i < millis; i++) {
            home.now++;
            do {
                while (!home.tasks.isEmpty()) {
                    home.tasks.removeFirst().run();
                }
            } while (home.relay.turn() || !home.tasks.isEmpty());
        }
    }

    private final class Client implements Connection {
        final List<Integer> frames = new ArrayList<>();
        final List<Status> statuses = new ArrayList<>();
        final Session session = home.relay.open(this, _ -> Role.OPERATOR);
        boolean paused;
        boolean behind;
        private long calls;

        Client() {
            send(new ByteWriter()
                    .u8(Frames.HELLO)
                    .i32(Frames.MAGIC)
                    .varint(Frames.VERSION)
                    .text(""));
        }

        boolean hasRoom() {
            return frames.contains(Frames.ROOM);
        }

        void call(String type, String method, int argumentBytes) {
            ByteWriter frame = new ByteWriter().u8(Frames.CALL).varint(++calls);
            CallHeader.unrecorded(frame, 0, CallHeader.DEFAULT_NAMESPACE);
            send(frame.text(type).text("name").text(method).raw(new byte[argumentBytes]));
        }

        void send(ByteWriter frame) {
            session.take(frame.toArray());
        }

        @Override
        public void send(byte[] bytes, int length) {
            for (ByteReader in = new ByteReader(bytes, 0, length); in.hasMore(); ) {
                int size = in.i32();
                ByteReader frame = new ByteReader(bytes, in.skip(size), size);
                frames.add(frame.u8());
                if (frames.getLast() == Frames.REPLY) {
                    frame.varint(); // The request id.
                    frame.varint(); // The cluster time.
                    statuses.add(Status.of(frame.u8()));
                }
            }
        }

        @Override
        public void pause() {
            paused = true;
        }

        @Override
        public void resume() {
            paused = false;
        }

        @Override
        public boolean isBehind() {
            return behind;
        }

        @Override
        public void close() {
            throw new AssertionError("no connection is closed");
        }
    }
}
