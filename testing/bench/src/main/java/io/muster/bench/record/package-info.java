/** Keeps every call of a run, for the fault suite's checks. */
package io.muster.bench.record;
