/** The connections between nodes. */
package io.muster.server.peer;
