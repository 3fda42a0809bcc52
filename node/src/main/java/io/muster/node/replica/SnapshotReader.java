package io.muster.node.replica;

import io.muster.state.api.GroupState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rebuilds a state from a snapshot's chunks, whether they come from the disk or a peer. */
final class SnapshotReader {
    private final GroupState.Restorer restorer;
    private @Nullable SnapshotHeader header;

    SnapshotReader(GroupState.Factory states) {
        restorer = states.restorer();
    }

    void add(byte[] chunk) {
        if (header == null) {
            header = SnapshotHeader.decode(chunk);
        } else {
            restorer.add(chunk);
        }
    }

    SnapshotHeader header() {
        return Objects.requireNonNull(header);
    }

    long bytes() {
        return restorer.bytes();
    }

    GroupState finish() {
        return restorer.finish();
    }
}
