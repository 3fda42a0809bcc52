package io.muster.protocol;

import java.util.ArrayList;
import java.util.List;

/** Builds a {@link Payload} of fields, which are copied, and of long payloads between them, which are not. Not thread-safe. */
public final class PayloadWriter {
    /** Anything shorter is cheaper to copy than to point to. */
    private static final int LEAST_ATTACHED_BYTES = 4 << 10;

    private final ByteWriter fields = new ByteWriter();
    private final List<Attached> attached = new ArrayList<>(0);
    private int attachedBytes;

    private record Attached(Payload payload, int afterFieldBytes) {}

    /** Its size and offsets leave out what is attached. */
    public ByteWriter fields() {
        return fields;
    }

    public PayloadWriter attach(Payload payload) {
        if (payload.length() < LEAST_ATTACHED_BYTES) {
            payload.writeTo(fields);
        } else {
            attachedBytes = Math.addExact(attachedBytes, payload.length());
            attached.add(new Attached(payload, fields.size()));
        }
        return this;
    }

    /** A varint length, then the payload. */
    public PayloadWriter blob(Payload payload) {
        fields.varint(payload.length());
        return attach(payload);
    }

    public int size() {
        return fields.size() + attachedBytes;
    }

    /** Whether {@link #fields} holds all that was written. */
    public boolean isFlat() {
        return attached.isEmpty();
    }

    /** Returns what was written and empties the writer. */
    public Payload take() {
        Payload between = fields.takePayload();
        List<Payload> parts = new ArrayList<>(2 * attached.size() + 1);
        int from = 0;
        for (Attached each : attached) {
            parts.add(between.slice(from, each.afterFieldBytes));
            parts.add(each.payload);
            from = each.afterFieldBytes;
        }
        parts.add(between.slice(from, between.length()));
        attached.clear();
        attachedBytes = 0;
        return Payload.join(parts);
    }
}
