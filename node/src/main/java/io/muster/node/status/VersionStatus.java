package io.muster.node.status;

import io.muster.protocol.Versions;
import java.util.Objects;

/**
 * Where a node stands in a rolling upgrade.
 *
 * @param highest the highest version that its release speaks
 * @param pinned whether the previous release can no longer start on its folder
 * @param cluster the version that it knows its cluster to be at
 * @param oldReplicas how many of its replicas would need entries or a snapshot of an earlier version than that to restart
 */
public record VersionStatus(String release, int highest, boolean pinned, int cluster, int oldReplicas) {
    /** Classes that are not in a jar have no release of their own. */
    private static final String THIS_RELEASE = Objects.requireNonNullElse(
            VersionStatus.class.getPackage().getImplementationVersion(), Versions.releaseOf(Versions.CURRENT));

    /** A node of the previous release is pinned to that one. */
    public boolean isPinnedToThisRelease() {
        return pinned && highest >= Versions.CURRENT;
    }

    public static VersionStatus ofThisRelease(boolean pinned, int cluster, int oldReplicas) {
        return new VersionStatus(THIS_RELEASE, Versions.CURRENT, pinned, cluster, oldReplicas);
    }
}
