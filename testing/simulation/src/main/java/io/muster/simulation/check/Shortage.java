package io.muster.simulation.check;

/** What a replica saw an allreduce do as it applied an entry that offered too little room. */
public sealed interface Shortage {
    /** The party's contribution was refused, which failed the round. */
    record Refusal(long party, long round) implements Shortage {}

    record Forgetting(long belowRound) implements Shortage {}
}
