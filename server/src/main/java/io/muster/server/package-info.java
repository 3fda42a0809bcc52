/** Runs a node on real sockets, threads and files. Server is the way in. */
package io.muster.server;
