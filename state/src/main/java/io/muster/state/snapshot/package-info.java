/** Reads snapshots, for a restart, a backup or a salvage. */
package io.muster.state.snapshot;
