package io.muster.node.status;

/**
 * Where a node stands in its cluster's upgrade.
 *
 * @param problem why it serves nothing, or empty if no upgrade is under way or refused
 * @param notice what an operator should know of an upgrade that was committed in this run, or empty
 * @param keysInDoubt names the keys that an operator must look at, once its trial is ready or refused in this run, or is empty
 */
public record UpgradeStatus(String problem, String notice, String keysInDoubt) {

    public static final String REFUSED = "is refused: ";

    public boolean isRefused() {
        return problem.contains(REFUSED);
    }
}
