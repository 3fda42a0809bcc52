package io.muster.server.monitor;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import io.muster.state.api.HotObject;
import java.util.List;

/**
 * What one node has been doing lately.
 *
 * @param periods newest first, how much {@link Traffic#totals} grew in each
 * @param hottest of the groups that it leads, in the newest period
 */
record Activity(List<long[]> periods, List<HotObject> hottest) {
    static final int PERIOD_SECONDS = 2;
    static final int PERIODS = 150;
    static final int HOTTEST = 10;

    byte[] encode() {
        ByteWriter out = new ByteWriter().varint(periods.size());
        periods.forEach(period -> PackedLongs.write(out, period));
        out.varint(hottest.size());
        hottest.forEach(hot ->
                out.varint(hot.namespace()).text(hot.type()).text(hot.name()).varint(hot.calls()));
        return out.toArray();
    }

    static Activity decode(byte[] bytes) {
        if (bytes.length == 0) {
            return new Activity(List.of(), List.of()); // The node's first period has not ended.
        }
        ByteReader in = new ByteReader(bytes);
        return new Activity(
                in.list(PackedLongs::read),
                in.list(_ -> new HotObject(in.varint(), in.text(), in.text(), in.varint())));
    }
}
