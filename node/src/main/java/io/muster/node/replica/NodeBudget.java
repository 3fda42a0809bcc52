package io.muster.node.replica;

import io.muster.node.flow.MemoryBudget;
import io.muster.node.flow.NodeCondition;

/** The memory and the disk that a node's replicas share. */
public record NodeBudget(MemoryBudget memory, NodeCondition condition) {}
