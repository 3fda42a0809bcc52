package io.muster.client.engine;

import java.nio.charset.StandardCharsets;

/** One try of a call that has a step key or a chosen number, as far as it could alter later reads. */
final class Step {
    /** A wait orders its caller behind changes to any object. No object has this name. */
    static final String ANY_OBJECT = "";

    static final long NO_PLACE = 0;

    final long hash;
    final String object;
    final Object caller;

    /** Where in the program it was begun. */
    final long place;

    /** Whether a node has refused to vouch that it was first begun there. */
    boolean isFromElsewhere;

    /** Whether that node named another place. */
    boolean hasOtherPlace;

    Step(Request<?> request, long place) {
        byte[] key = request.options.step();
        hash = Positions.hashOf(
                key != null ? key : Long.toString(request.options.sequence()).getBytes(StandardCharsets.UTF_8));
        object = request.kind.waits() ? ANY_OBJECT : request.payload.current().object;
        caller = request.caller;
        this.place = place;
    }

    /** Whether its copies give their place, so that an outcome shows that it was first begun there. */
    boolean givesPlace() {
        return place != NO_PLACE && !isFromElsewhere;
    }

    /** Equal for its tries at one place. */
    long id() {
        return hash + place;
    }
}
