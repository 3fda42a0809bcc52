/** Simulated machines, networks and clients around real nodes. */
package io.muster.simulation.cluster;
