/** How workloads reach a cluster. */
package io.muster.bench.store;
