/** How calls and replies are encoded between relays and primaries. */
package io.muster.node.wire;
