/** Raft for one replica, as a state machine with no I/O. Replica is the way in. */
package io.muster.replication;
