/** Checks a workload's answers in constant memory. */
package io.muster.bench.check;
