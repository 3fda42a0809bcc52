package io.muster.bench.workload;

import io.muster.bench.check.Completion;
import io.muster.bench.store.StoreCaller;

/** Draws calls and sends them. Used by one thread at a time. */
@FunctionalInterface
interface CallSource {
    void sendNext(StoreCaller caller, Completion completion);
}
