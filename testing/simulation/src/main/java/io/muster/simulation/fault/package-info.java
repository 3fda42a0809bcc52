/** Chooses faults and carries them out. */
package io.muster.simulation.fault;
