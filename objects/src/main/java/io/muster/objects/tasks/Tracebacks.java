package io.muster.objects.tasks;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import java.util.LinkedHashMap;
import java.util.Map;

/** Where the tasks that failed most lately did so. */
final class Tracebacks {
    static final int TAG = 41;

    private static final int KEPT = 100;

    private final Map<Integer, String> byTask = new LinkedHashMap<>();
    private long bytes;

    /** An empty one removes the task's last. */
    void put(int task, String traceback) {
        bytes -= bytesOf(byTask.getOrDefault(task, ""));
        byTask.remove(task);
        if (!traceback.isEmpty()) {
            byTask.put(task, traceback);
            bytes += bytesOf(traceback);
        }
        if (byTask.size() > KEPT) {
            put(byTask.keySet().iterator().next(), "");
        }
    }

    String of(int task) {
        return byTask.getOrDefault(task, "");
    }

    void save(RecordRuns records) {
        records.addNow(
                TAG,
                byTask.entrySet(),
                (entry, out) -> out.varint(entry.getKey()).text(entry.getValue()));
    }

    void restore(ByteReader in) {
        put(in.natural(), in.text());
    }

    long bytes() {
        return bytes;
    }

    private static long bytesOf(String traceback) {
        return traceback.isEmpty() ? 0 : 96 + 2L * traceback.length();
    }
}
