/** Runs whole clusters under seeded faults. SeededRun is the way in. */
package io.muster.simulation;
