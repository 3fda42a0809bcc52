/** The work that a seed draws. */
package io.muster.simulation.workload;
