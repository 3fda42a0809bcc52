package io.muster.node.tasks;

/** Only for workers' calls of {@code stage}. */
interface Upload {
    record Label(SetAddress set, long batch, long worker) {}
}
