/** Internal: asks for leases on items and permits, renews them, and gives back those that nobody wants. */
package io.muster.client.engine.leases;
