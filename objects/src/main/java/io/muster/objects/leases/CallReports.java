package io.muster.objects.leases;

import io.muster.objects.core.RecordRuns;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The outcomes of a run's calls, in the order in which they came. They stay until a driver says, so its successor finds them. */
final class CallReports {
    static final int HEAP_BYTES_OF_EACH = 128;

    private static final int PAGE_BYTES = 1 << 20;

    /** @param value the encoded list {@code [SERIAL, DRIVER, NUMBER, OUTCOME, NUMBER, OUTCOME...]} */
    private record Report(long serial, long driver, byte[] value) {}

    private final NavigableMap<Long, Report> bySerial = new TreeMap<>();
    private long heapBytes;

    long lastSerial;

    /** The driver has dealt with all reports up to this one. */
    long collected;

    /** Takes each call's number and then its outcome. */
    void add(long driver, List<Object> outcomes) {
        List<Object> fields = new ArrayList<>(List.of(++lastSerial, driver));
        fields.addAll(outcomes);
        ByteWriter value = new ByteWriter();
        Values.write(value, fields);
        keep(new Report(lastSerial, driver, value.toArray()));
    }

    long uncollected() {
        return lastSerial - collected;
    }

    long notBeforeCollected(long serial) {
        return Math.max(collected, Math.min(serial, lastSerial));
    }

    boolean hasAfter(long serial) {
        return bySerial.higherKey(serial) != null;
    }

    /** A result that lists the next reports. */
    byte[] pageAfter(long serial) {
        List<byte[]> page = new ArrayList<>();
        int length = 0;
        for (Report report : bySerial.tailMap(serial, false).values()) {
            if (!page.isEmpty() && length + report.value.length > PAGE_BYTES) {
                break;
            }
            page.add(report.value);
            length += report.value.length;
        }
        ByteWriter out = CommonResults.begin(length + 8).u8(Values.LIST).varint(page.size());
        page.forEach(out::raw);
        return out.toArray();
    }

    void forget(long serial) {
        Report report = bySerial.remove(serial);
        heapBytes -= report == null ? 0 : heapBytesOf(report);
    }

    /** Drivers' numbers rise with the serials. */
    void forgetDriversBefore(long driver) {
        while (!bySerial.isEmpty() && bySerial.firstEntry().getValue().driver < driver) {
            forget(bySerial.firstKey());
        }
    }

    void saveTo(RecordRuns records, int tag) {
        Report[] all = bySerial.values().toArray(Report[]::new);
        records.add(
                tag,
                all.length,
                (out, i) -> out.varint(all[i].serial).varint(all[i].driver).blob(all[i].value));
    }

    void restore(ByteReader in) {
        keep(new Report(in.varint(), in.varint(), in.blob()));
    }

    long heapBytes() {
        return heapBytes;
    }

    private void keep(Report report) {
        bySerial.put(report.serial, report);
        heapBytes += heapBytesOf(report);
    }

    private static long heapBytesOf(Report report) {
        return HEAP_BYTES_OF_EACH + Footprint.ofArray(report.value.length);
    }
}
