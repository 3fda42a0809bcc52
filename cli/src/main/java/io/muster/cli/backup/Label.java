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

    /** The file in its place may be all that is left of a cluster, or be whole where a salvage is not. */
    void requireMayReplace(Path file) throws IOException {
        String old = Files.exists(file) ? BackupFile.labelOf(file) : null;
        if (old != null && !old.startsWith(clusterId + "/")) {
            throw CommandFailure.refused(file + " is a backup of another cluster, " + old.split("/", 2)[0]
                    + ", and this one is " + clusterId + ". Move that file away, or give another name");
        } else if (old != null && id.startsWith(SALVAGED) && !old.startsWith(clusterId + "/" + SALVAGED)) {
            throw CommandFailure.refused(
                    file + " is a whole backup, and a salvage may hold less. Move it away, or give another name");
        }
    }

    @Override
    public String toString() {
        return clusterId + "/" + id;
    }
}
