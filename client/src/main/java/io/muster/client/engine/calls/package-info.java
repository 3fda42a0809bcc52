/** Internal: a caller's {@code Request}, the {@code Call}s that it needs, their encoding, and the client's {@code Environment}. */
package io.muster.client.engine.calls;
