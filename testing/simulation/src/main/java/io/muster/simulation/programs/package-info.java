/** Generated programs for named workers, and the check that all runs of one tell a single story. */
package io.muster.simulation.programs;
