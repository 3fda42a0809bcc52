/** Internal: gives a named client's requests their numbers or keys, and keeps its turn and its checkpoints. */
package io.muster.client.engine.named;
