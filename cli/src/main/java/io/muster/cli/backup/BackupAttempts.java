package io.muster.cli.backup;

/** Says when a backup gives up. A join or a drain spoils attempts for as long as it lasts, so those do not count. */
final class BackupAttempts {
    private static final int MOST_FAILURES = 5;

    private long mapVersion = -1;
    private int failures;

    /** An attempt begins with this version of the cluster's map. */
    void onMap(long version) {
        if (version > mapVersion) {
            mapVersion = version;
            failures = 0;
        }
    }

    /** Returns whether another is worth making. */
    boolean onFailure() {
        return ++failures < MOST_FAILURES;
    }
}
