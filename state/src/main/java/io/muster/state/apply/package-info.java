/** Decides whether a call runs, and takes it to its object. */
package io.muster.state.apply;
