/**
 * Internal: everything that decides a call's identity, retries and reconnects. It starts no threads and gets time,
 * randomness and connections from an {@link io.muster.client.engine.Environment}, so a simulator can run it. It may
 * change in any release.
 */
package io.muster.client.engine;
