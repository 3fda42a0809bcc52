package io.muster.cli.backup;

import io.muster.cli.common.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A backup's label tells it from every other, and says which cluster it is of and whether it was salvaged. */
record Label(String clusterId, String id) {
    private static final String SALVAGED = "salvaged-";

    static Label salvaged(String clusterId, String id) {
        return new Label(clusterId, SALVAGED + id);
    }

    static boolean isOfCluster(String label, String clusterId) {
        return label.startsWith(clusterId + "/");
    }

    /** The file in its place may be all that is left of a cluster, the only way back from an upgrade, or whole where a salvage is not. */
    void requireMayReplace(Path file, int format) throws IOException {
        BackupFile.Head head = Files.exists(file) ? BackupFile.headOf(file) : null;
        if (head == null) {
            return;
        }
        String old = head.label();
        if (!isOfCluster(old, clusterId)) {
            throw CommandFailure.refused(file + " is a backup of another cluster, " + old.split("/", 2)[0]
                    + ", and this one is " + clusterId + ". Move that file away, or give another name");
        } else if (head.format() != format) {
            throw CommandFailure.refused(file + " is another release's backup, which you would need to go back to that"
                    + " release. Move it away, or give another name");
        } else if (id.startsWith(SALVAGED) && !old.startsWith(clusterId + "/" + SALVAGED)) {
            throw CommandFailure.refused(
                    file + " is a whole backup, and a salvage may hold less. Move it away, or give another name");
        }
    }

    @Override
    public String toString() {
        return clusterId + "/" + id;
    }
}
