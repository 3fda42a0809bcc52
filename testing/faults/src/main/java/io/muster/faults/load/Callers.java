package io.muster.faults.load;

import io.muster.faults.record.RecordingCaller;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

public final class Callers {
    private static final int CONNECTING_AT_ONCE = 200;

    private Callers() {}

    /** Makes callers by number, and returns once all are connected. */
    public static List<RecordingCaller> connect(int count, IntFunction<RecordingCaller> make) {
        List<RecordingCaller> callers = new ArrayList<>();
        while (callers.size() < count) {
            List<CompletableFuture<Void>> connecting = new ArrayList<>();
            while (callers.size() < count && connecting.size() < CONNECTING_AT_ONCE) {
                callers.add(make.apply(callers.size()));
                connecting.add(callers.getLast().muster().ready());
            }
            connecting.forEach(CompletableFuture::join);
        }
        return callers;
    }
}
