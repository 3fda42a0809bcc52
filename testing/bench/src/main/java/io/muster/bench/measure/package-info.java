/** Timings, and the report that holds them. */
package io.muster.bench.measure;
