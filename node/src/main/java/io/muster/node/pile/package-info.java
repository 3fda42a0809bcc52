/**
 * Running totals, and the one way in which large ones move between nodes: their receiver asks for them when it has room.
 * Merges, allreduce and tasks all build on it.
 */
package io.muster.node.pile;
