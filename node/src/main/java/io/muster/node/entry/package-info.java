/** Log entries of calls: how they are encoded, and how they are applied to a state. */
package io.muster.node.entry;
