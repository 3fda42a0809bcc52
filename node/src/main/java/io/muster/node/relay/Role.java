package io.muster.node.relay;

/** What a connection may do. */
public enum Role {
    CLIENT,
    /** May also call the system types that change the cluster. */
    OPERATOR,
    /** The node itself, whose housekeeping calls methods that nobody else may. */
    NODE
}
