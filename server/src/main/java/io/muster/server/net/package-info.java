/** Netty's threads, and frames on sockets. */
package io.muster.server.net;
