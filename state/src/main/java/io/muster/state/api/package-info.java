/** What a node sees of a group's state. */
package io.muster.state.api;
