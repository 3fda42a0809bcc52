package io.muster.node.relay;

/** The part of the relays' memory that a call is charged to. */
enum Share {
    /** For small calls of clients that have few under way, whom the greedy must not crowd out. */
    RESERVE,
    COMMON,
    BULK,
    WAITING
}
