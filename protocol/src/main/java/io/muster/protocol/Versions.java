package io.muster.protocol;

/** The versions of the protocols and formats, which rise together, and what is said when two ends differ in them. */
public final class Versions {
    /** The oldest at which a cluster serves. Its nodes and clients are refused, but its folders open in place. */
    public static final int VERSION_6 = 6;

    public static final int VERSION_7 = 7;
    public static final int VERSION_8 = 8;

    /** This release's. A cluster begins at it, or is raised to it. Code that means one version for good names that instead. */
    public static final int CURRENT = VERSION_8;

    /** That of the one earlier release whose nodes and clients are served. */
    public static final int PREVIOUS = VERSION_7;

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

    /** Why a cluster that has yet to be raised refuses something. It changes with each release, so no group may record it. */
    public static String needsRaise(String what) {
        return what + " needs a later version than the cluster's: run release " + releaseOf(CURRENT)
                + " on every node, and then `muster upgrade finish`";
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
