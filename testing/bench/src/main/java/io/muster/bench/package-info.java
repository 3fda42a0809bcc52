/** Workloads that check every answer. Bench is the way in. */
package io.muster.bench;
