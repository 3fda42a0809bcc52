/** Joins clients' sockets to relays. */
package io.muster.server.client;
