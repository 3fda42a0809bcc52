/** What makes calls run exactly once: each client's recorded results. */
package io.muster.state.records;
