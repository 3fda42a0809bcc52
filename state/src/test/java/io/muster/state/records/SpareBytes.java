package io.muster.state.records;

import java.util.concurrent.atomic.LongAdder;

/** What clients take because of the way that their calls came: the rows of crowds, and the unused ends of arrays. */
public final class SpareBytes {
    private SpareBytes() {}

    public static long of(Clients clients) {
        LongAdder unused = new LongAdder();
        clients.table.forEach((client, _) ->
                unused.add(Math.max(0, client.allocatedBytes() - (long) client.count * Client.BYTES_PER_RECORD)));
        return clients.joint.rows.bytes() + unused.sum();
    }
}
