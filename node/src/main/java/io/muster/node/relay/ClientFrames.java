package io.muster.node.relay;

import io.muster.node.bulk.Inlets;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Versions;
import java.util.Arrays;

/** Takes each frame of a relay's clients to the part of the relay that it is for. */
final class ClientFrames implements SessionHost {
    private final Relay relay;
    private final RelayNode home;

    ClientFrames(Relay relay) {
        this.relay = relay;
        home = relay.home;
    }

    @Override
    public void onFrame(Session session, byte[] bytes, int offset, int length, boolean owned) {
        ByteReader in = relay.reader.wrap(bytes, offset, length);
        int type = in.u8();
        if (!session.isGreeted()) {
            greet(session, type, in);
        } else if (!session.isTrusted() && session.role().isRevoked()) {
            session.sayGoodbye(Status.DENIED, "the token has been withdrawn");
        } else if (type == Frames.CALL || type == Frames.CHAIN) {
            long requestId = in.varint();
            var request = new ClientRequest(
                    session, requestId, type == Frames.CHAIN, bytes, in.position(), in.remaining(), owned);
            session.countRequest();
            if (isBulk(length)) {
                relay.runner.accept(request, Share.BULK);
            } else {
                relay.intake.onRequest(request);
            }
        } else {
            onOtherFrame(session, type, in);
        }
    }

    private void onOtherFrame(Session session, int type, ByteReader in) {
        switch (type) {
            case Frames.ROOM_WANTED -> {
                int length = Math.min(in.natural(), Limits.MAX_FRAME_BYTES);
                int most = session.limits().frameBytes();
                if (length > most) {
                    session.sendFrame(Frames.ROOM, out -> out.varint(most));
                    return;
                }
                int[] labels = new int[Math.min(in.remaining() / Integer.BYTES, Operation.MOST_LABELS)];
                Arrays.setAll(labels, _ -> in.i32());
                long order = relay.cohortTracker.onRoomWanted(session, labels, relay.budget.bulk.lastOrder());
                session.inlet().onRoomWanted(length, order);
            }
            case Frames.START -> {
                int length = in.natural();
                onOversizeFrame(session, in, length);
            }
            case Frames.PING -> {
                session.pong(relay.intake.isPaused(session) || session.awaitsRoom());
                if (home.isStuck()) {
                    relay.sessions.tellToMoveOn(session);
                }
            }
            case Frames.ECHO -> {
                long high = in.i64();
                long low = in.i64();
                session.sendFrame(Frames.ECHO, out -> out.i64(high).i64(low));
            }
            case Frames.ROUTES_WANTED -> session.sendFrame(Frames.ROUTES, out -> out.raw(home.routes()));
            case Frames.SHORTCUT -> {
                relay.sessions.setInvitable(session, false);
                session.becomeShortcut();
            }
            case Frames.ERAS_WANTED -> session.tellErasBy(new EraTeller());
            case Frames.ERA_QUESTION ->
                ClientQuestion.receive(relay.eraJudge, relay.admission.tenants, home, relay.sessions, session, in);
            case Frames.ADDRESSES -> new MemberAddresses(home, relay.tasks, relay.sessions, session).answer(in);
            default -> throw new MalformedException("a client cannot send a frame of type " + type);
        }
    }

    private void greet(Session session, int type, ByteReader in) {
        if (type != Frames.HELLO || in.i32() != Frames.MAGIC) {
            throw new MalformedException("the first frame must be a hello");
        }
        long version = in.varint();
        boolean isReadable = version >= Versions.VERSION_6 && version <= Versions.CURRENT;
        String token = isReadable ? in.text() : "";
        long highest = isReadable && in.hasMore() ? Math.max(in.varint(), version) : version;
        if (!isReadable || highest < Versions.PREVIOUS) {
            session.sayGoodbye(Status.MALFORMED, Versions.mismatch(Versions.CURRENT, version));
        } else if (!session.authenticate(token)) {
            session.sayGoodbye(Status.DENIED, "the token is missing or wrong");
        } else {
            boolean mustMoveOn = relay.sessions.isShedding() || !home.isServing() || home.isStuck();
            session.speakUpTo((int) Math.min(highest, Versions.CURRENT));
            session.welcome(body -> Greeting.write(body, version, home, relay.random), mustMoveOn);
            relay.sessions.setInvitable(session, true);
        }
    }

    @Override
    public void onOversizeFrame(Session session, ByteReader start, int length) {
        int type = start.u8();
        if (!session.isGreeted() || (type != Frames.CALL && type != Frames.CHAIN)) {
            throw new MalformedException("a frame of type " + type + " cannot have " + length + " bytes");
        }
        long requestId = start.varint();
        session.countRequest();
        relay.admission.refuseUnread(
                start,
                type == Frames.CHAIN,
                length,
                session.role(),
                () -> relay.sessions.tellToMoveOn(session),
                refusal -> session.turnBack(requestId, refusal));
    }

    @Override
    public void onClosed(Session session) {
        relay.sessions.remove(session);
        relay.cohortTracker.vacate(session);
        relay.resender.onClosed(session);
        relay.intake.forget(session);
        relay.handedBack.forget(session);
    }

    @Override
    public void onClosedByClient(Session session) {
        relay.wills.onClosedByClient(session);
    }

    @Override
    public boolean isBulk(int frameLength) {
        return relay.budget.isBulk(frameLength);
    }

    @Override
    public Inlets inlets() {
        return relay.intake.inlets;
    }

    @Override
    public boolean isMakingProgress() {
        return relay.isMakingProgress();
    }

    @Override
    public void writeNodes(ByteWriter out) {
        Greeting.writeNodes(out, home, relay.random);
    }
}
