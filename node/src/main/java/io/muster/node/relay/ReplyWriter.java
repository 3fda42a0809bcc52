package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Payload;
import java.util.Arrays;

/** Turns the results of a relay's calls into frames, and decides which of a chain's wait for the rest.  */
final class ReplyWriter {
    private static final int HELD_BYTES = 256;

    private final RelayEras eras;
    private final EraWitness witness;

    /** The last long result that a chain has held. A barrier's workers all get the same. */
    private byte[] lastLong = {};

    ReplyWriter(RelayEras eras, EraWitness witness) {
        this.eras = eras;
        this.witness = witness;
    }

    /** The last reply of a call or a chain. */
    void reply(PendingCall call, byte[] bytes, int offset, int length) {
        Session session = call.session();
        Sources sources = eras.gather(call);
        if (session.isTrusted() && sources.size() > 0) {
            if (session.role().isNode()) {
                session.tellSource(sources.rangeAt(0), sources.indexAt(0));
            } else if (witness.holds(call, sources, bytes, offset, length)) {
                return;
            }
        }
        ByteWriter out = call instanceof ClientChain chain ? withHeld(chain) : session.beginResults(sources);
        session.endRequest();
        session.send(session.beginReply(session.withNewOffer(out), call.requestId, length), bytes, offset, length);
    }

    /** For a call of a chain that goes on. */
    void holdReply(ClientChain chain, byte[] bytes, int offset, int length) {
        Session session = chain.session();
        eras.gather(chain);
        if (chain.held.frames.size() + length <= HELD_BYTES) {
            session.beginReply(chain.held.frames, chain.requestId, length).raw(bytes, offset, length);
        } else {
            session.send(session.beginReply(withHeld(chain), chain.requestId, length), bytes, offset, length);
        }
    }

    /** The same for one of the calls that a chain runs side by side. No wait follows the last stage, so its results may all be held. */
    void holdPart(ClientChain chain, int place, byte[] bytes, int offset, int length) {
        HeldReplies held = chain.held;
        eras.gather(chain);

        if (held.frames.size() + length <= HELD_BYTES) {
            beginPart(held.frames, chain, place, length).raw(bytes, offset, length);
        } else if (chain.goesOn() || held.longResult != null || Payload.isBulk(length)) {
            chain.session().send(beginPart(withHeld(chain), chain, place, length), bytes, offset, length);
        } else {
            held.paysForLongResult = !Arrays.equals(lastLong, 0, lastLong.length, bytes, offset, offset + length);
            if (held.paysForLongResult) {
                lastLong = Arrays.copyOfRange(bytes, offset, offset + length);
            }
            held.longResult = lastLong;
            held.placeOfLongResult = place;
        }
    }

    /** The last of a chain's last calls. */
    void endWithPart(ClientChain chain, int place, byte[] bytes, int offset, int length) {
        eras.gather(chain);
        HeldReplies held = chain.held;
        byte[] longResult = held.longResult;
        if (longResult == null || length > HELD_BYTES) {
            chain.session().endRequest();
            chain.session().send(beginPart(withHeld(chain), chain, place, length), bytes, offset, length);
        } else { // The long one goes last, where it need not be copied.
            beginPart(held.frames, chain, place, length).raw(bytes, offset, length);
            held.longResult = null;
            endWithPart(chain, held.placeOfLongResult, longResult, 0, longResult.length);
        }
    }

    /** The chain has ended with parts that it has had the results of. */
    void endWithHeld(ClientChain chain) {
        Session session = chain.session();
        session.endRequest();
        session.send(chain.held.isEmpty() ? session.buffer() : withHeld(chain));
    }

    void sendHeld(ClientChain chain) {
        if (!chain.held.isEmpty()) {
            chain.session().send(withHeld(chain));
        }
    }

    private static ByteWriter withHeld(ClientChain chain) {
        HeldReplies held = chain.held;
        ByteWriter out = chain.session().beginResults(held.sources).raw(held.frames.array(), 0, held.frames.size());
        byte[] longResult = held.longResult;
        if (longResult != null) {
            beginPart(out, chain, held.placeOfLongResult, longResult.length).raw(longResult);
        }
        held.clear();
        return out;
    }

    private static ByteWriter beginPart(ByteWriter out, ClientChain chain, int place, int resultLength) {
        int begun = Frames.begin(out, Frames.PART);
        return Frames.endBefore(resultLength, out.varint(chain.requestId).varint(place), begun);
    }
}
