/** Simulated time, threads and chance. */
package io.muster.simulation.kernel;
