package io.muster.storage.log;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.disk.FilePosition;
import java.util.NavigableMap;
import java.util.TreeMap;

/** All of the store but its entries. Every segment starts with one, so only entries can keep an old segment alive. */
public record LogCheckpoint(
        long segment,
        long firstSegment,
        boolean damaged,
        NavigableMap<Integer, byte[]> records,
        NavigableMap<Integer, FilePosition> snapshots) {

    static LogCheckpoint decode(ByteReader in) {
        var checkpoint = new LogCheckpoint(in.i64(), in.i64(), in.bool(), decodeRecords(in), new TreeMap<>());
        for (int left = in.count(); left > 0; left--) {
            checkpoint.snapshots.put(in.i32(), FilePosition.decode(in));
        }
        return checkpoint;
    }

    static NavigableMap<Integer, byte[]> decodeRecords(ByteReader in) {
        var records = new TreeMap<Integer, byte[]>();
        for (int left = in.count(); left > 0; left--) {
            records.put(in.i32(), in.blob());
        }
        return records;
    }

    static void encodeRecords(NavigableMap<Integer, byte[]> records, ByteWriter out) {
        out.varint(records.size());
        records.forEach((key, record) -> out.i32(key).blob(record));
    }

    void encode(ByteWriter out) {
        encodeRecords(records, out.i64(segment).i64(firstSegment).bool(damaged));
        out.varint(snapshots.size());
        snapshots.forEach((group, snapshot) -> snapshot.encode(out.i32(group)));
    }

    /** About how many bytes it takes in the log. */
    long size() {
        return (long) Change.OVERHEAD_BYTES * (1 + records.size() + snapshots.size())
                + records.values().stream().mapToLong(record -> record.length).sum();
    }
}
