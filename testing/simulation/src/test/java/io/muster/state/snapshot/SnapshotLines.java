package io.muster.state.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.SavedSums;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.state.core.GroupClocks;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.records.CallRecord;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** A snapshot as lines of text, which show where two states differ. */
public final class SnapshotLines implements SnapshotParser.Visitor {
    private final SortedSet<String> lines = new TreeSet<>();
    private final List<String> results = new ArrayList<>();
    private String item = "";
    private Object longResult;

    private SnapshotLines() {}

    public static SortedSet<String> of(List<byte[]> chunks) {
        SnapshotLines visitor = new SnapshotLines();
        chunks.forEach(new SnapshotParser(new GroupNamespaces(new GroupClocks(1)), visitor)::add);
        return visitor.lines;
    }

    @Override
    public void retiredNumber(long number) {
        lines.add("retired " + number);
    }

    @Override
    public void object(long generation, ByteReader type, byte[] name, long key) {
        item = new String(type.raw(type.remaining()), UTF_8) + " " + generation + "/" + new String(name, UTF_8);
    }

    @Override
    public void part(ByteReader part) {
        lines.add(item + " holds " + HexFormat.of().formatHex(part.raw(part.remaining())));
    }

    @Override
    public void timer(long number, long time) {
        lines.add(item + " has timer " + number + " at " + time);
    }

    @Override
    public void waiter(long number, long limit, int kind, byte[] client, long sequence) {
        lines.add(item + " has waiter " + number + " until " + limit);
    }

    @Override
    public void client(long generation, int kind, byte[] name, SnapshotParser.ClientNumbers numbers) {
        item = "client " + generation + "/" + kind + "/" + HexFormat.of().formatHex(name);
        lines.add(item + " has " + numbers);
    }

    @Override
    public void result(ByteReader bytes) {
        byte[] result = bytes.raw(bytes.remaining());
        results.add(result[0] == 0 ? HexFormat.of().formatHex(result) : new String(result, UTF_8));
    }

    @Override
    public void resultPiece(ByteReader piece, boolean isLast) {
        longResult = SavedSums.readPiece(longResult, piece);
        if (isLast) {
            result(new ByteReader(StoredValues.result(longResult)));
            longResult = null;
        }
    }

    @Override
    public void record(CallRecord record) {
        Object value = record.form == CallRecord.SHARED ? results.get((int) record.value) : record.value;
        lines.add(item + " has record " + record.sequence + " of form " + record.form + ": " + value);
    }
}
