package io.muster.simulation.check;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Values;
import io.muster.simulation.model.ModelRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A closing client puts back the items that nobody collected. No caller makes those calls, so they are read off the wire. */
public final class GiveBacks {
    private final History history;
    private final Map<String, Set<ModelRequest>> byClosedClient = new HashMap<>();

    GiveBacks(History history) {
        this.history = history;
    }

    public void closing(String client) {
        byClosedClient.putIfAbsent(client, new HashSet<>());
    }

    /** Items differ, so an equal put is a copy. */
    public void sent(String client, byte[] frame) {
        Set<ModelRequest> known = byClosedClient.get(client);
        if (known == null || frame[Integer.BYTES] != Frames.CALL) {
            return;
        }
        ByteReader in = new ByteReader(frame, Integer.BYTES + 1, frame.length - Integer.BYTES - 1);
        in.varint();
        CallView call = new CallView().wrap(frame, in.position(), in.remaining());
        if ((call.type() + " " + call.method()).equals("queue put") && !call.isWithdrawal()) {
            Object item = Values.read(new ByteReader(frame, call.argumentsOffset(), call.argumentsLength()));
            ModelRequest put = ModelRequest.of("queue", call.name().toString(), "put", item);
            if (known.add(put)) {
                history.sent(client, call.namespace(), null, put);
            }
        }
    }
}
