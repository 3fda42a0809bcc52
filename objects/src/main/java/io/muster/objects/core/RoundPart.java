package io.muster.objects.core;

/** A {@link Partial} whose members are parties to one round of an allreduce. */
public interface RoundPart {
    long round();

    /** How many the round has in all. */
    int parties();

    /** Whether its calls wait for the round's result. */
    boolean waits();

    int party(int member);
}
