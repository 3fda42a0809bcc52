/** All that a group holds for each namespace: its objects, their waiters and their timers. */
package io.muster.state.namespace;
