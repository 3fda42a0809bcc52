/**
 * A node's part in tasks. It claims for its workers, gathers their attempts into batches, stages each batch's writes,
 * has the set commit it, and applies it. Large sums instead wait at a {@code WaveDesk}, until a {@code WaveDriver} has
 * every node's added up and committed as one batch. A node keeps nothing that matters: if it dies, workers send their attempts to
 * another node, and the groups' primaries finish or discard what it left.
 */
package io.muster.node.tasks;
