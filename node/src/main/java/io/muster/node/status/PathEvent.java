package io.muster.node.status;

import java.util.Locale;

/** What a node counts of combining, shared results and eras. Each is a metric. */
public enum PathEvent {
    CALLS_COMBINED("Calls of this node's clients whose arguments went into a combined call."),
    COMBINED_CALLS_SENT("The combined calls that carried them."),
    COMBINED_CALLS_PULLED("Times that one was offered, and sent only when its primary asked for it."),
    COMBINED_CALLS_AHEAD("Those that were offered while their round was still coming in."),
    COMBINED_CALLS_RESENT("Times that a combined call was sent again whole."),
    COMBINED_CALLS_ADDED_AT_JUNCTION("Combined calls that this node added to another as a junction."),
    COMBINED_CALLS_ADDED_AT_PRIMARY("Combined calls that this node added to another as their primary."),
    MEMBERS_PROBED("Times that a member of a combined call asked for its record."),
    MEMBERS_SENT_BACK("Members of combined calls that their clients had to send again."),
    CALLS_KEPT_APART("Calls that were not combined, as their client is being rerun or was sent back."),
    CALLS_LOOKED_AFTER(
            "Short calls that were slow, were refused or lost their client, and so needed their home's care."),
    CALLS_PULLED("Large calls that this node fetched from their homes, as their primary."),
    SHARED_RESULTS_REUSED("Batches of replies whose result this node already had from a peer."),
    SHARED_RESULTS_PULLED("Results that replies only named, and that this node then fetched from a peer."),
    SHARED_RESULTS_MISSED("Batches of replies whose result this node lacked, and asked for again."),
    ERA_QUESTIONS("Times that a client asked whether a new primary has all that it saw."),
    ERA_READS("Reads of groups that those questions took.");

    private final String description;

    PathEvent(String description) {
        this.description = description;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String description() {
        return description;
    }
}
