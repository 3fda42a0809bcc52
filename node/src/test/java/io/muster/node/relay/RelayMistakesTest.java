package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An exception that a client's frame brings out in a relay must not escape to its thread, which would halt the node. */
class RelayMistakesTest implements Connection, CallMeter {
    private final ScriptedHome home = new ScriptedHome(1 << 30);
    private final List<Status> replies = new ArrayList<>();
    private boolean isClosed;

    @Test
    void oneInAChainsLaterCallLeavesOnlyThatRequestUnknown() {
        home.relay.meterWith(this);
        Session session = home.relay.openTrusted(this, Role.CLIENT);
        readInChain(session, "sound", "cursed");
        readInChain(session, "sound");

        assertThat(replies).containsExactly(Status.OK, Status.NO_ANSWER, Status.OK);
        assertThat(isClosed).isFalse();
    }

    @Test
    void oneInAnyOtherFrameClosesItsConnection() {
        Session session = home.relay.open(this, _ -> {
            throw new IllegalStateException("a planted mistake");
        });
        session.take(new ByteWriter()
                .u8(Frames.HELLO)
                .i32(Frames.MAGIC)
                .varint(Frames.VERSION)
                .text("")
                .toArray());

        assertThat(isClosed).isTrue();
    }

    private void readInChain(Session session, String... counters) {
        ByteWriter frame = new ByteWriter().u8(Frames.CHAIN).varint(1);
        for (String counter : counters) {
            ByteWriter call = new ByteWriter();
            CallHeader.unrecorded(call, 0, CallHeader.DEFAULT_NAMESPACE);
            Operation.begin(call, "counter", counter, "get");
            frame.i32(call.size()).raw(call.toArray());
        }
        session.take(frame.toArray());
        home.relay.turn();
        for (String _ : counters) {
            home.answerAll(Values.result(0));
            home.relay.turn();
        }
    }

    @Override
    public long began(CallView call) {
        if (call.name().toString().equals("cursed")) {
            throw new IllegalStateException("a planted mistake");
        }
        return 0;
    }

    @Override
    public void ended(long note, Status status) {}

    @Override
    public void send(byte[] frames, int length) {
        for (ByteReader in = new ByteReader(frames, 0, length); in.hasMore(); ) {
            ByteReader reply = new ByteReader(in.raw(in.i32()));
            reply.skip(2); // The type and the request id.
            reply.varint(); // The cluster time.
            replies.add(Status.of(reply.u8()));
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
