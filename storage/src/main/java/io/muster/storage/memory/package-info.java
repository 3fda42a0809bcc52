/** A simulated disk for tests. It ships only in the tools' jar. */
package io.muster.storage.memory;
