/** The Java client. Start at {@link io.muster.client.Muster}. */
package io.muster.client;
