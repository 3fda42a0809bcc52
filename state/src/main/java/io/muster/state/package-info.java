/** One group's replicated state. It is deterministic, and GroupStates is the way in. */
package io.muster.state;
