/** Internal: keeps a connection to the right cluster, and sends each call until it is answered. */
package io.muster.client.engine.transport;
