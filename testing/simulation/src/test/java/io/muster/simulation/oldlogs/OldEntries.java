package io.muster.simulation.oldlogs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.entry.Commands;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.objects.core.Partial;
import io.muster.objects.map.LiveMap;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.state.core.Room;
import java.util.List;

/** Writes entries as earlier releases logged them. */
public final class OldEntries {
    private OldEntries() {}

    public static ByteWriter operation(String type, String name, String method, Object... arguments) {
        ByteWriter out = new ByteWriter();
        Operation.begin(out, type, name, method);
        List.of(arguments).forEach(argument -> Values.write(out, argument));
        return out;
    }

    public static byte[] envelope(ByteWriter operation, long sequence, long floor) {
        ByteWriter out = new ByteWriter().i32(0).i32(0).i64(0).i64(0);
        CallHeader.named(
                out, 0, CallHeader.DEFAULT_NAMESPACE, CallHeader.NO_WAIT_LIMIT, "old".getBytes(UTF_8), sequence, floor);
        Envelopes.end(out.raw(operation.toArray()), 0);
        return out.toArray();
    }

    /** One envelope for calls of the map m's merge-all with these arguments, which are numbered from the first. */
    public static byte[] combined(long first, Object[]... calls) {
        ByteWriter members = new ByteWriter();
        Partial total = null;
        for (int i = 0; i < calls.length; i++) {
            byte[] whole = envelope(operation("map", "m", "merge-all", calls[i]), first + i, 0);
            Partial partial = LiveMap.TYPE
                    .combiner()
                    .of(new CallView().wrap(whole, Envelopes.HEADER_BYTES, whole.length - Envelopes.HEADER_BYTES));
            assertThat(total == null || total.absorb(partial)).isTrue();
            total = total == null ? partial : total;
            members.raw(envelope(operation("map", "m", "merge-all"), first + i, 0));
        }
        ByteWriter out = new ByteWriter();
        int begun = Envelopes.beginCombined(out);
        total.writeTo(CombinedView.begin(out, 0, new ByteWriter().i32(0).i64(0), members.size())
                .raw(members.toArray()));
        Envelopes.end(out, begun);
        return out.toArray();
    }

    public static byte[] entry(int format, byte[] envelopes) {
        ByteWriter out =
                new ByteWriter().u8(Commands.CALLS).varint(50).varint(0).u8(format);
        new Room(16 << 20, 16 << 20, 16 << 20, false).write(out);
        return out.raw(envelopes).toArray();
    }
}
