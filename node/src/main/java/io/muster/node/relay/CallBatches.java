package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Deque;

/** The calls that a relay has gathered in this turn, by group and kind. */
final class CallBatches {
    private static final int KINDS = 4;

    /** Calls this large travel alone, so that the node can keep them out of the way of small ones. */
    private static final int LARGE_CALL_BYTES = 128 << 10;

    private final Int2ObjectMap<ByteWriter> open = new Int2ObjectOpenHashMap<>();
    private final IntArrayList openKeys = new IntArrayList();
    private final Deque<ByteWriter> spare = new ArrayDeque<>();
    private final ByteWriter sections = new ByteWriter();
    private final int origin;
    private int gatheredBytes;

    CallBatches(int origin) {
        this.origin = origin;
    }

    int gatheredBytes() {
        return gatheredBytes;
    }

    void add(PendingCall call, Envelopes.Kind kind) {
        int key = call.group * KINDS + kind.code();
        gatheredBytes += call.length;
        if (call.length >= LARGE_CALL_BYTES) {
            ByteWriter alone = new ByteWriter(call.length + 32);
            Envelopes.write(alone, origin, call);
            addSection(key, alone);
            return;
        }
        ByteWriter run = open.get(key);
        if (run == null) {
            run = spare.isEmpty() ? new ByteWriter() : spare.pop();
            open.put(key, run);
            openKeys.add(key);
        }
        Envelopes.write(run, origin, call);
    }

    /** Everything gathered, as {@link Home#forward} takes it. */
    byte[] take() {
        for (int i = 0; i < openKeys.size(); i++) {
            ByteWriter run = open.remove(openKeys.getInt(i));
            addSection(openKeys.getInt(i), run);
            run.clear();
            spare.push(run);
        }
        openKeys.clear();
        gatheredBytes = 0;
        return sections.take();
    }

    private void addSection(int key, ByteWriter run) {
        new CallSection(key / KINDS, Envelopes.Kind.ofCode(key % KINDS), run.array(), 0, run.size()).write(sections);
    }
}
