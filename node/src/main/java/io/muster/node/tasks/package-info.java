/**
 * A node's part in tasks. It claims for its workers, gathers their attempts into batches, stages each batch's writes,
 * has the set commit it, and applies it. It keeps nothing that matters: if it dies, workers send their attempts to
 * another node, and the groups' primaries finish or discard what it left.
 */
package io.muster.node.tasks;
