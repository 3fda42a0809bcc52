package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A relay whose callers each have a connection and one call. It counts turns and scans, which cost a real relay its time. */
class RelayBacklogTest implements Connection {
    private static final int BACKLOG = 20_000;

    private final ScriptedHome home = new ScriptedHome(1 << 30);
    private final Relay relay = home.relay;
    private int unanswered;

    @Test
    void repliesKeepPaceWithTheCallsThatAreRead() {
        int callsPerTurn = 500;
        for (int turn = 0; turn < 50; turn++) {
            answerAll();
            call(callsPerTurn);
            relay.turn();
        }
        assertThat(unanswered).isEqualTo(callsPerTurn);
    }

    @Test
    void aLargeBacklogIsAnsweredInFewTurnsButNotInOne() {
        call(BACKLOG);
        relay.turn();
        answerAll();
        int turns = 1;
        while (relay.turn()) {
            turns++;
        }
        assertThat(unanswered).isZero();
        assertThat(turns).isBetween(16, 100);
    }

    @Test
    void aBacklogsOldestCallsAreAnsweredFirst() {
        call(BACKLOG);
        relay.turn();
        answerAll();
        List<Integer> olderLeftAtEachReply = new ArrayList<>();
        Connection latecomer = new Connection() {
            @Override
            public void send(byte[] frames, int length) {
                olderLeftAtEachReply.add(unanswered);
            }

            @Override
            public void close() {}
        };
        relay.turn();
        callFrom(latecomer);
        relay.turn();
        answerAll();
        for (int turn = 0; turn < 200; turn++) {
            relay.turn();
        }
        assertThat(olderLeftAtEachReply).containsExactly(0);
    }

    @Test
    void aLargeBacklogIsScannedMoreRarely() {
        call(100);
        home.now += 200; // The calls are slow, so every scan asks for their routes.
        int scansOfFew = scansIn(400);
        call(BACKLOG);
        assertThat(scansIn(400)).isPositive().isLessThan(scansOfFew / 2);
    }

    private int scansIn(int millis) {
        home.routeChecks = 0;
        for (int i = 0; i < millis; i++) {
            home.now++;
            relay.turn();
        }
        return home.routeChecks;
    }

    private void call(int callers) {
        for (int i = 0; i < callers; i++) {
            unanswered++;
            callFrom(this);
        }
    }

    private void callFrom(Connection connection) {
        ByteWriter frame = new ByteWriter().u8(Frames.CALL).varint(1);
        CallHeader.unrecorded(frame, 0, CallHeader.DEFAULT_NAMESPACE);
        frame.text("counter").text("trees").text("get");
        relay.openTrusted(connection, Role.OPERATOR).receive(frame.array(), 0, frame.size());
    }

    private void answerAll() {
        home.answerAll(Values.result(0));
    }

    @Override
    public void send(byte[] frames, int length) {
        unanswered--;
    }

    @Override
    public void close() {
        throw new AssertionError("no connection is closed");
    }
}
