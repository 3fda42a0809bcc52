/** Credits, and measures of room and backlog, by which a node slows its callers. */
package io.muster.node.flow;
