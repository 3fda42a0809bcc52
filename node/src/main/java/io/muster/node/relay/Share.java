package io.muster.node.relay;

/**
 * The credits that a call is charged to. Small calls never queue behind large ones, and a call that waits holds nothing
 * that the calls that it waits for need.
 */
enum Share {
    /** For small calls of clients that have few under way, whom the greedy must not crowd out. */
    RESERVE,
    COMMON,
    /** A narrow one, for small calls of clients that have many under way while another namespace is in use. */
    DEEP,
    BULK,
    WAITING
}
