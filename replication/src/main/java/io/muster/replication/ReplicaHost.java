package io.muster.replication;

import io.muster.protocol.Payload;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Everything outside a replica: time, randomness, disk and network. No method may call back into the replica. */
public interface ReplicaHost {
    /** Milliseconds that leave out this node's own pauses. */
    long now();

    RandomGenerator random();

    void send(int node, RaftMessage message);

    /**
     * The same, after all that is known here of these nodes' disks. Before the message counts there, any process of theirs
     * that this shows to have been passed over is {@linkplain Replica#onPeerReplaced dismissed}.
     */
    void sendWithWatermarks(int node, RaftMessage message, Set<Integer> nodes);

    /** Whether the cluster is at version 7 or later, so that every voter of five sends watermarks with its word. */
    boolean hasWatermarksOfFive();

    /** The same as {@link #send}, by a way that other messages may overtake, so that other groups' small entries need not wait for these. */
    default void sendAsBulk(int node, RaftMessage.Append append) {
        send(node, append);
    }

    /** Whether entries of this length should be {@linkplain #sendAsBulk sent as bulk}. */
    default boolean isBulk(long bytes) {
        return Payload.isBulk(bytes);
    }

    /** Whether much that was sent to the node has not left yet. */
    default boolean isLinkBusy(int node) {
        return false;
    }

    /** Whether heartbeats pass between here and the node, but entries may not. */
    default boolean isLinkFaulty(int node) {
        return false;
    }

    /** Whether entries are known to pass, which is only tried while some link is faulty. */
    default boolean isLinkProven(int node) {
        return true;
    }

    /** Whether so many links are faulty that callers would be better served by any other node. */
    default boolean givesWay() {
        return false;
    }

    /** How many voters the group is to have once it has moved, or the largest int if that is not known. */
    default int plannedVoterCount() {
        return Integer.MAX_VALUE;
    }

    /** Writes the entry in place of any at this index or later. Writes become durable in order. */
    void append(long index, Entry entry);

    void save(HardState state);

    /** All writes so far are durable once {@link #synced()} reaches this. */
    long written();

    long synced();

    /** Differs from the last run's unless the disk is proven to hold all that run synced. */
    long lineage();

    /** The node whose ticket has {@linkplain #excusedWitnesses excused witnesses}, or {@link Membership#NOBODY}. */
    default int ticketHolder() {
        return Membership.NOBODY;
    }

    /** Whether the disk was shown to be current before this group was split off, so that it lacks nothing of it. */
    default boolean isDiskProven() {
        return false;
    }

    /** The same, unless the folder was left behind in a move. */
    default boolean isDiskMarked() {
        return false;
    }

    /** Whether the node's files are not those that it last ran on. */
    default boolean isCopy() {
        return false;
    }

    /** Whether a recovery may end although no witness is trusted, as after a power cut. */
    default boolean mayRecoverUnaided(boolean isSoleVoter) {
        return true;
    }

    /** Whether no recovery may end: the node has vowed to promise nothing more, or a partner refuses its folder. */
    default boolean isSuspended() {
        return false;
    }

    /** Null, unless the operator or a ticket has shown that this disk is current. Then, the nodes whose word is not waited for. */
    default @Nullable Set<Integer> excusedWitnesses() {
        return null;
    }

    /** False while the disk is stalled or the node is stopping. */
    boolean isFitToLead();

    /** While true, the replica is not handed the lead, though it may still win an election. */
    default boolean isCatchingUp() {
        return false;
    }

    /** Whether some peer refuses this node. It would never catch up from here, so the lead is handed on. */
    default boolean isRefused() {
        return false;
    }

    /** Whether syncs have lately been slow. The replica is then handed the lead only for want of a better one. */
    boolean isDiskSlow();

    /** Whether there are calls that only another primary could run. It too is then handed the lead only for want of a better one. */
    default boolean isImpaired() {
        return false;
    }

    /** Where the group is meant to be. A replica that all its peers have left behind asks there. */
    List<Integer> plannedNodes();

    /** Higher as more of these nodes share a zone or a machine, and so could fail together. */
    default int crowdingOf(List<Integer> nodes) {
        return 0;
    }

    /** The node needs entries that are gone. Repeated for as long as that is so. */
    void sendSnapshot(int node);

    /** The group has committed this membership, which leaves this replica out. */
    void removed(Membership proof);

    /** This replica's data must go: see {@link LegacyForces}. */
    void superseded(long term);
}
