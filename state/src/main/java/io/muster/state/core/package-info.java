/** The vocabulary of a group's state: slots, clocks, hashes and where replies go. */
package io.muster.state.core;
