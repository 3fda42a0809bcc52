/** Serves clients' connections, and sends their calls to groups until they are answered. Relay threads own it. */
package io.muster.node.relay;
