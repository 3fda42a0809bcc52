package io.muster.objects.core;

/** A {@link Partial} whose members are parties to one round of an allreduce. */
public interface RoundPart {
    long round();

    /** How many the round has in all. */
    int parties();

    /** What all parts of a round must have in common. Its text is the same on every node. */
    Object terms();

    /** Whether its calls wait for the round's result. */
    boolean waits();

    int party(int member);
}
