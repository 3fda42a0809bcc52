package io.muster.state.records;

import io.muster.protocol.ByteWriter;
import io.muster.state.core.Hashes;
import io.muster.state.core.SnapshotFormat;
import io.muster.state.table.SavedItem;
import io.muster.state.table.SharedResult;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.LongFunction;

/** A client's numbers and a copy of its records. Results are shared with the live client, as they never change. */
final class SavedClient implements SavedItem {
    private final byte[] head;
    private final long[] cells;
    private final CallRecord record = new CallRecord();
    /** Those of the records that are still to be written, since their handles may be given to others. */
    private final Queue<SharedResult> results = new ArrayDeque<>(0);

    private boolean started;
    private int at;
    private long headHash;
    private long digest;
    private long resultBytes;
    private final ResultPool pool;
    private final long releasedBefore;

    SavedClient(long namespace, Client client, long floor, long[] cells, LongFunction<SharedResult> byHandle) {
        ByteWriter out = new ByteWriter().u8(SnapshotFormat.CLIENT).varint(namespace);
        out.u8(client.kind()).blob(client.name);
        out.varint(floor).varint(client.stamp).varint(client.touchedAt).varint(client.reviewAt);
        if (client instanceof NamedWorker worker) {
            worker.turns().write(out);
        }
        if (client.replacedWithdrawals.length > 0) {
            out.u8(SnapshotFormat.WITHDRAWALS).varint(client.replacedWithdrawals.length / 2);
            Arrays.stream(client.replacedWithdrawals).forEach(out::varint);
        }
        head = out.toArray();
        this.cells = cells;
        pool = client.results;
        releasedBefore = pool.releasedBytes();
        for (int from = 0; from < cells.length; from += CallRecord.CELLS) {
            record.readFrom(cells, from);
            if (record.form == CallRecord.SHARED) {
                SharedResult result = byHandle.apply(record.value);
                results.add(result);
                resultBytes += ResultPool.footprint(result) / Math.max(1, result.holders);
            }
        }
    }

    @Override
    public boolean writeNext(ByteWriter out, ResultWriter writer) {
        if (started) {
            record.readFrom(cells, at);
            at += CallRecord.CELLS;
            writeRecord(out, writer);
        } else {
            started = true;
            out.raw(head);
            digest = headHash = Hashes.of(head, 0, head.length);
        }
        return at < cells.length;
    }

    @Override
    public long keptBytes() {
        return (long) Long.BYTES * cells.length + Math.min(resultBytes, pool.releasedBytes() - releasedBefore);
    }

    @Override
    public long digest() {
        return digest;
    }

    private void writeRecord(ByteWriter out, ResultWriter writer) {
        // Releases have recorded the same answer in either form, and replicas must not differ by that.
        record.preferLong();
        int from = out.size();
        out.u8(SnapshotFormat.RECORD).varint(record.sequence).i64(record.fingerprint);
        out.varint(record.slot).u8(record.form | record.mark);
        if (record.form != CallRecord.SHARED) {
            record.writeValue(out);
        }
        long hash = Hashes.of(out.array(), from, out.size() - from);
        if (record.form == CallRecord.SHARED) {
            SharedResult result = results.remove();
            // By content, because its position depends on the order in which the snapshot was written.
            hash = Hashes.chain(hash, result.hash);
            writer.writeResult(out, result);
        }
        digest += Hashes.chain(headHash, hash); // A sum, since replicas may hold the records in different orders.
    }
}
