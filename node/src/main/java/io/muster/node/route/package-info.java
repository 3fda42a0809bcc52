/** Takes relays' calls to their primaries, and the replies back. */
package io.muster.node.route;
