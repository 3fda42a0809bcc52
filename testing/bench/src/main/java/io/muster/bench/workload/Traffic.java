package io.muster.bench.workload;

import io.muster.bench.check.Completion;
import io.muster.bench.store.Caller;

/** Draws calls and sends them. Used by one thread at a time. */
@FunctionalInterface
interface Traffic {
    void sendNext(Caller caller, Completion completion);
}
