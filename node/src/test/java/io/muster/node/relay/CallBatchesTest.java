package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.PathCounters;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Payload;
import io.muster.protocol.Values;
import org.junit.jupiter.api.Test;

class CallBatchesTest {
    /** A primary drops the retries that have a record, and logs each of the others after any call. */
    @Test
    void equalRetriesCanEachLeaveTheirRun() {
        CallBatches batches = new CallBatches(new ScriptedHome(1 << 20), 0, Payload.BULK_BYTES, new PathCounters());
        ByteWriter apart = new ByteWriter();
        for (int worker = 1; worker <= 2; worker++) {
            PendingCall retry = add(worker);
            batches.add(retry, true);
            EnvelopeWriter alone = new EnvelopeWriter(0);
            alone.add(retry.from(0, retry.length));
            apart.raw(alone.take());
        }
        assertThat(batches.take().getFirst().bytes()).isEqualTo(apart.toArray());
    }

    private static PendingCall add(int worker) {

        ByteWriter out = new ByteWriter();
        CallHeader.generated(out, 0, worker % 3, worker % 5 - 1, worker, 0, worker + 1, 1, 0);
        int headerLength = out.size();
        Values.write(out.text("counter").text("indices").text("add"), 1);
        PendingCall call = ScriptedHome.callOf(out.toArray());
        call.headerLength = headerLength;
        call.tag = worker;
        return call;
    }
}
