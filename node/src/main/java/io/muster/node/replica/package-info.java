/** This node's replicas: each joins a group's Raft to its state. */
package io.muster.node.replica;
