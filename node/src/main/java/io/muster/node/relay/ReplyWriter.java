package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Payload;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the results of a relay's calls into frames. Those of a chain's earlier calls wait, so that all go out in one write. */
final class ReplyWriter {
    private static final int SHORT_RESULT_BYTES = 256;
    private static final int HEAP_BYTES_PER_HELD = 24;

    /** Short results stop waiting once they take so much heap. */
    private static final int MOST_HELD_BYTES = 2 * SHORT_RESULT_BYTES;

    private final EraWitness witness;

    /** A result that waits, and those before it. Only the latest can be long. */
    record Held(@Nullable Held before, int place, CallResult result) {}

    ReplyWriter(EraWitness witness) {
        this.witness = witness;
    }

    /** For a result that does not end its request. Returns whether the request now pays for a long one. */
    boolean holdOrSend(ClientRequest request, int place, CallResult result) {
        Held latest = request.held;
        boolean isShort = result.length <= SHORT_RESULT_BYTES;
        if (isShort && request.heldBytes + result.length <= MOST_HELD_BYTES) {
            request.heldBytes += HEAP_BYTES_PER_HELD + result.length;
            request.held = latest != null && request.holdsLong
                    ? new Held(new Held(latest.before, place, result.keep()), latest.place, latest.result)
                    : new Held(latest, place, result.keep());
        } else if (isShort || request.goesOn() || request.holdsLong || Payload.isBulk(result.length)) {
            send(request, latest, place, result);
        } else {
            // No wait follows the last stage. A barrier's workers all get the same, and the first pays for it.
            boolean pays = !result.isKept();
            request.held = new Held(latest, place, result.keep());
            request.holdsLong = true;
            request.stageBytes += pays ? result.length : 0;
            return pays;
        }
        return false;
    }

    void sendLast(ClientRequest request, int place, CallResult result) {
        Session session = request.session;
        if (session.isTrusted() && !request.isChain && !result.sources.isEmpty()) {
            if (session.role().isNode()) {
                session.tellSource(
                        result.sources.getFirst().range(),
                        result.sources.getFirst().index());
            } else if (witness.holds(request, result)) {
                return;
            }
        }

        session.endRequest();
        Held latest = request.held;
        if (latest != null && request.holdsLong && result.length <= SHORT_RESULT_BYTES) {
            // The long one goes last, where it need not be copied.
            send(request, new Held(latest.before, place, result), latest.place, latest.result);
        } else {
            send(request, latest, place, result);
        }
    }

    /** The request has ended with parts that it has had the results of. */
    void endWithHeld(ClientRequest request) {
        request.session.endRequest();
        if (request.held == null) {
            request.session.send(request.session.buffer());
        }
        sendHeld(request);
    }

    void sendHeld(ClientRequest request) {
        Held latest = request.held;
        if (latest != null) {
            send(request, latest.before, latest.place, latest.result);
        }
    }

    private static void send(ClientRequest request, @Nullable Held before, int place, CallResult result) {
        request.held = null;
        request.heldBytes = 0;
        request.holdsLong = false;
        Session session = request.session;
        ByteWriter out = session.beginResults(before == null ? result.sources : sourcesOf(before, result));
        writeHeld(request, before, session.withNewOffer(out));
        session.send(beginFrame(out, request, place, result.length), result.bytes, result.offset, result.length);
    }

    private static List<CallResult.Source> sourcesOf(@Nullable Held before, CallResult result) {
        List<CallResult.Source> all = before == null ? new ArrayList<>() : sourcesOf(before.before, before.result);
        for (int i = 0; i < result.sources.size(); i++) {
            all.add(result.sources.get(i));
        }
        return all;
    }

    private static void writeHeld(ClientRequest request, @Nullable Held held, ByteWriter out) {
        if (held != null) {
            writeHeld(request, held.before, out);
            CallResult result = held.result;
            beginFrame(out, request, held.place, result.length).raw(result.bytes, result.offset, result.length);
        }
    }

    private static ByteWriter beginFrame(ByteWriter out, ClientRequest request, int place, int resultLength) {
        if (place == ClientRequest.ALONE) {
            return request.session.beginReply(out, request.id, resultLength);
        }
        int begun = Frames.begin(out, Frames.PART);
        return Frames.endBefore(resultLength, out.varint(request.id).varint(place), begun);
    }
}
