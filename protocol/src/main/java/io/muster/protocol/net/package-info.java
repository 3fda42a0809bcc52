/** Internal: what clients and nodes both need to open sockets and poll them. */
package io.muster.protocol.net;
