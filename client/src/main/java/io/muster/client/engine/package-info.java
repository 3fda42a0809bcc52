/**
 * Internal: everything that decides a call's identity, retries and reconnects. It starts no threads and gets time,
 * randomness and connections from an {@link io.muster.client.engine.calls.Environment}, so a simulator can run it. It may
 * change in any release.
 *
 * <p>{@code Engine} holds the lock. {@code Handlers} gives each {@code Request} a {@code Handler}, which makes its
 * {@code Call}s, and {@code ClientTransport} sends those until they are answered. A named client's handlers send through a
 * {@code Place}, which is a step key or the next numbers of its {@code Series}. Those that need a lease are
 * {@code LeaseRequest}s.
 *
 * <p>The packages below this one point one way: {@code named} uses {@code leases}, and those two and {@code transport} use
 * {@code calls}.
 *
 * <p>A process may have thousands of clients, each of them cold in the cache when its answer comes. So what a plain call does not need
 * is null until it is used, or lies behind a flag.
 */
package io.muster.client.engine;
