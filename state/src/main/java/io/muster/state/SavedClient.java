package io.muster.state;

import io.muster.protocol.ByteWriter;
import java.util.List;

/** A client's numbers and a copy of its records. Results are shared with the live client, as they never change. */
final class SavedClient implements SavedItem {
    private final byte[] head;
    private final List<RecordPage> pages;
    private final CallRecord record = new CallRecord();
    private boolean started;
    private long recordsLeft;
    private int pageIndex;
    private int index;
    private long digest;

    SavedClient(long namespace, Client client) {
        ByteWriter out = new ByteWriter().u8(ImageFormat.CLIENT).varint(namespace);
        out.u8(client.kind()).blob(client.name);
        out.varint(client.floor).varint(client.stamp).varint(client.touchedAt).varint(client.reviewAt);
        head = out.toArray();
        pages = client.records.pages();
        pages.replaceAll(RecordPage::copy);
        recordsLeft = client.records.size();
    }

    @Override
    public boolean writeNext(ByteWriter out, OpenImage image) {
        if (started) {
            if (index == pages.get(pageIndex).size()) {
                pageIndex++;
                index = 0;
            }
            pages.get(pageIndex).read(index++, record);
            writeRecord(out, image);
            recordsLeft--;
        } else {
            started = true;
            out.raw(head);
            digest = Hashes.of(head, 0, head.length);
        }
        return recordsLeft > 0;
    }

    @Override
    public long digest() {
        return digest;
    }

    private void writeRecord(ByteWriter out, OpenImage image) {
        int from = out.size();
        out.u8(ImageFormat.RECORD).varint(record.sequence).i64(record.fingerprint);
        out.varint(record.slot).u8(record.form);
        if (record.form != CallRecord.SHARED) {
            out.signed(record.value);
        }
        digest = Hashes.chain(digest, Hashes.of(out.array(), from, out.size() - from));
        if (record.form == CallRecord.SHARED) {
            // By content, because replicas may differ in what they share.
            digest = Hashes.chain(digest, record.shared().contentHash());
            image.writeResult(out, record.shared());
        }
    }
}
