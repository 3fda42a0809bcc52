package io.muster.node.identity;

import java.util.List;
import java.util.Set;

/** What {@link Epochs} needs from the replicas on its node. */
public interface LocalReplicas {
    /** The members of their groups. */
    Set<Integer> partners();

    boolean areAllLost();

    boolean areAllTrusted();

    /** Whether one is trusted in a group where that node votes, or in any group if it votes in none. */
    boolean canOutvote(int node);

    /** Whether some trusted replica knows of a primary. No group has counted on one that only listens. */
    boolean isAnyServing();

    /** Whether some replica is trusted, and none is in doubt about what it has promised. */
    boolean isDiskProven();

    /** A ticket shows that the disk was current when this run began, so replicas need not wait for these nodes' word. */
    void trustDiskByTicket(Set<Integer> absent, int holder);

    /** Every replica durably gives up its trust, and does not get it back in this run. */
    void suspend();

    /** Every replica must prove itself again, as after a restart of the process. */
    void restart();

    boolean hasVoter(int node);

    boolean areVotersTogether(int one, int other);

    /** What the replicas of these groups say to that node's starting over. One that has no state says nothing. */
    List<GroupVote> votesOnRefilling(int node, List<Integer> groups);

    /** Says what the node's peers, and its own files, make of its folder. A trusted partner's refusal ends all trust. */
    void useEvidence(FolderEvidence evidence);

    void onPeerReplaced(int node);

    /** This folder is an old copy, so each replica may have forgotten its promises. */
    void loseTrust();
}
