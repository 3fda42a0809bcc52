package io.muster.protocol;

/** The versions of the protocols and formats, which rise together, and what is said when two ends differ in them. */
public final class Versions {
    /** This release's. A cluster begins at it, or is raised to it. */
    public static final int CURRENT = 7;

    /** The one earlier version that is served. Older ones are only read from disks and backups. */
    public static final int PREVIOUS = 6;

    /** What a pinned node says of a node of the previous release. */
    public static final String REFUSAL_OF_PREVIOUS_RELEASE =
            "`muster upgrade finish` has pinned the cluster to version " + CURRENT + ", so a node of release "
                    + releaseOf(PREVIOUS) + " must be started with release " + releaseOf(CURRENT);

    private static final String REFUSAL_OF_VERSION_1 = "this node speaks version 1, not " + Frames.VERSION;

    private Versions() {}

    /** Each release so far has had a version of its own. */
    public static String releaseOf(int version) {
        return "0." + version + ".0";
    }

    /** Why a cluster that has yet to be raised refuses something. */
    public static String needsRaise(String what) {
        return what + " needs version " + CURRENT + ", and the cluster is at version " + PREVIOUS + ": run release "
                + releaseOf(CURRENT) + " on every node, and then `muster upgrade finish`";
    }

    public static String mismatch(long nodeVersion, long clientVersion) {
        return "the node speaks version " + nodeVersion + " of Muster's protocol and the client version "
                + clientVersion + ": upgrade the " + (nodeVersion < clientVersion ? "cluster" : "client");
    }

    /** A node's reason for a goodbye. One of version 1 says that a later client is not Muster's at all. */
    public static String clarify(String reason) {
        return reason.endsWith(REFUSAL_OF_VERSION_1) ? mismatch(1, Frames.VERSION) : reason;
    }
}
