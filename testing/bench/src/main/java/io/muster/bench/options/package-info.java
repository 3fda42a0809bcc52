/** What a benchmark is asked to run. */
package io.muster.bench.options;
