package io.muster.node.relay;

import io.muster.node.wire.CallSection;
import io.muster.placement.map.Member;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Versions;
import java.util.List;

/** The node, as its relays see it. Any thread may call these methods. */
public interface RelayNode {
    int node();

    String clusterId();

    /** It only rises. Nothing that the previous release would misread may leave a relay while it is that release's. */
    default int clusterVersion() {
        return Versions.CURRENT;
    }

    /** Whether the call's method is of a later version than that. */
    default boolean needsRaise(CallView call) {
        return false;
    }

    /** The bytes that all the namespaces with this prefix may hold together. */
    default long quotaOfTenant(String prefix) {
        return Long.MAX_VALUE;
    }

    long nowMillis();

    long clusterTime();

    /** Unix time, for people to read. */
    default long wallClockMillis() {
        return 0;
    }

    /** False until the node has heard a peer or has become a primary. Its own clock may have stood still for long. */
    boolean knowsClusterTime();

    /** What clients stamp their calls with. */
    default long announcedTime() {
        return knowsClusterTime() ? clusterTime() : CallHeader.NO_TIME;
    }

    /** False while the node is starting, and again once it is stopping. */
    boolean isServing();

    /** Whether the node thread has not turned for seconds. Every timer of a relay then stands still too. */
    default boolean isStuck() {
        return false;
    }

    /** The largest call whose copies on their way through the node fit beside its state. */
    long largestCallBytes();

    /** Whether an allreduce's contribution that is longer than that fits all the same. */
    default boolean takesContributionOf(long length) {
        return false;
    }

    /** As {@link #largestCallBytes}, for all the writes of one task. */
    default long largestAttemptBytes() {
        return largestCallBytes();
    }

    /** The nodes that clients may use. */
    List<Member> servingMembers();

    /** Whether the same nodes hold both slots, as far as this one knows. */
    default boolean shareReplicas(int slot, int otherSlot) {
        return true;
    }

    /** Where this node listens, as the cluster knows it. */
    String address();

    /** Every address that a present or former member is known to have had. */
    default List<String> memberAddresses() {
        return List.of();
    }

    /** The body of a {@link Frames#ROUTES}. */
    byte[] routes();

    /** The body of a {@link Frames#OFFER}, in the same array until it changes. */
    byte[] offer();

    /** Whether the call deletes data and adds none. */
    default boolean onlyFrees(CallView call) {
        return false;
    }

    /** Sends each section to its group. */
    void forward(List<CallSection> sections);

    /** Calls to these groups are taking long: make sure that they went to the right place. */
    void checkRoutes(int[] groups);

    /** Answers a call of the node's own type. */
    void callNode(byte[] call, Role role, int origin, long tag);
}
