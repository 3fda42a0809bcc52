/** Clusters of processes on one machine. */
package io.muster.cli.local;
