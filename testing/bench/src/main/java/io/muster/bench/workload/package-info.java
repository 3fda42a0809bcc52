/** The workloads, and what drives their calls. */
package io.muster.bench.workload;
