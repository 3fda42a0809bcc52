package io.muster.node.env;

/** The ways by which a long call or result enters a node's heap. At each, it can wait elsewhere or be asked for again. */
public enum Inflow {
    CLIENTS_CALL,
    REDIS_COMMAND,
    OWN_RESULT,
    PEERS_RESULT
}
