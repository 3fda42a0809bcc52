/** Packets between nodes, sent directly or through junctions. */
package io.muster.node.link;
