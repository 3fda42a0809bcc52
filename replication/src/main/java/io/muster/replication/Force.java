package io.muster.replication;

import java.util.Set;

/**
 * An operator's order to recover without the absent replicas.
 *
 * @param running the nodes whose word is enough
 * @param epochSecond when it was given, by the operator's clock
 */
public record Force(Set<Integer> running, long epochSecond) {}
