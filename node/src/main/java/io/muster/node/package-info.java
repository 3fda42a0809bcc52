/** A whole node, with no sockets, threads or clocks of its own. Node is the way in. */
package io.muster.node;
