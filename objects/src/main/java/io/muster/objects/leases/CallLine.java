package io.muster.objects.leases;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One driver's unfinished calls. They wait in the order of their numbers, so one that comes back has its old place. */
final class CallLine {
    private static final int BATCH_BYTES = 256 << 10;

    private final Map<String, FunctionPace> functions = new TreeMap<>();
    private final Map<Long, RunCall> unfinished = new TreeMap<>();
    private final NavigableMap<Long, RunCall> waiting = new TreeMap<>();
    private long heapBytes;

    boolean knows(String function) {
        return functions.containsKey(function);
    }

    void add(long number, String function, byte[] payload, boolean isAlone) {
        FunctionPace pace = knows(function) ? paceOf(function) : keep(new FunctionPace(function));
        RunCall call = new RunCall(number, pace, payload);
        call.isAlone = isAlone;
        keep(call);
        enqueue(call);
    }

    @Nullable
    RunCall find(long number) {
        return unfinished.get(number);
    }

    /** Those of the calls that are unfinished. */
    List<RunCall> findAll(List<Long> numbers) {
        return numbers.stream().map(this::find).filter(Objects::nonNull).toList();
    }

    @Nullable
    RunCall first() {
        return waiting.isEmpty() ? null : waiting.firstEntry().getValue();
    }

    int waiting() {
        return waiting.size();
    }

    /** Why a call with this number has begun ahead of the first that waits: "batch" or "return". Null if it has not. */
    @Nullable
    String overtakingBy(long number) {
        RunCall first = first();
        if (first == null || first.number >= number) {
            return null;
        }
        return first.wasBatched ? "batch" : "return";
    }

    /** Takes the first call, and as many of the next as their function's pace allows. */
    List<RunCall> takeBatch() {
        RunCall first = waiting.pollFirstEntry().getValue();
        List<RunCall> batch = new ArrayList<>(List.of(first));
        long bytes = first.payload.length;
        for (RunCall next; !first.isAlone && batch.size() < first.function.batchSize() && (next = first()) != null; ) {
            bytes += next.payload.length;
            if (next.isAlone || !next.function.equals(first.function) || bytes > BATCH_BYTES) {
                break;
            }
            batch.add(waiting.pollFirstEntry().getValue());
        }
        for (RunCall call : batch) {
            call.holders++;
            call.wasBatched |= batch.size() > 1;
        }
        return batch;
    }

    /** A call that comes back goes alone from then on: its function's pace has misjudged it, or it may kill workers. */
    void giveBack(RunCall call) {
        call.isAlone = true;
        if (--call.holders == 0) {
            enqueue(call);
        }
    }

    void enqueue(RunCall call) {
        waiting.put(call.number, call);
    }

    void remove(RunCall call) {
        unfinished.remove(call.number);
        waiting.remove(call.number);
        heapBytes -= call.heapBytes();
    }

    void saveTo(RecordRuns records, int functionTag, int callTag) {
        List<RunCall> calls = unfinished.values().stream().map(RunCall::copy).toList();
        List<Boolean> waits =
                unfinished.keySet().stream().map(waiting::containsKey).toList();
        records.addNow(functionTag, functions.values(), FunctionPace::write);
        records.add(callTag, calls.size(), (out, index) -> calls.get(index).write(out.bool(waits.get(index))));
    }

    void restoreFunction(ByteReader in) {
        keep(FunctionPace.read(in));
    }

    void restoreCall(ByteReader in) {
        boolean waits = in.bool();
        RunCall call = RunCall.read(in, this::paceOf);
        keep(call);
        if (waits) {
            enqueue(call);
        }
    }

    long heapBytes() {
        return heapBytes;
    }

    private FunctionPace paceOf(String function) {
        return Objects.requireNonNull(functions.get(function));
    }

    private FunctionPace keep(FunctionPace function) {
        functions.put(function.name, function);
        heapBytes += FunctionPace.heapBytesOf(function.name);
        return function;
    }

    private void keep(RunCall call) {
        unfinished.put(call.number, call);
        heapBytes += call.heapBytes();
    }
}
