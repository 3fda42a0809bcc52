package io.muster.node.outlier;

import io.muster.node.relay.Sessions;
import io.muster.node.route.Relays;
import org.jspecify.annotations.Nullable;

/** Invites some of this node's clients to a neighbour that has far fewer, such as one that is new or has been set aside. */
final class ClientSpread {
    /** Clients that choose at random differ by about the square root of their number. */
    private static final double CHANCE_DEVIATIONS = 2.5;

    /** Thousands of handshakes at once would hold up every call there. */
    private static final int MOST_AT_ONCE = 400;

    private final Relays relays;

    ClientSpread(Relays relays) {
        this.relays = relays;
    }

    /** Those that were invited count as gone, since one that is asleep will leave when it wakes. */
    int clients() {
        return relays.sumOverSessions(Sessions::uninvited);
    }

    /** The neighbour's other neighbours are taken to do the same. */
    void evenOut(@Nullable String address, int theirClients, int neighbours) {
        if (address == null || theirClients < 0) {
            return;
        }
        int own = clients();
        int invited = relays.sumOverSessions(sessions -> sessions.invitedTo(address));
        int theirs = theirClients + neighbours * invited;
        if (areFarMore(own, theirs)) {
            double share = Math.min((own - theirs) / (neighbours + 1.0), MOST_AT_ONCE) / own;
            relays.tellSessions(sessions -> sessions.invite(share, address));
        } else if (invited > 0 && areFarMore(own + invited, theirClients)) {
            relays.tellSessions(sessions -> sessions.repeatInvitations(address));
        }
    }

    private static boolean areFarMore(int own, int theirs) {
        return own - theirs > CHANCE_DEVIATIONS * Math.sqrt(own + theirs);
    }
}
