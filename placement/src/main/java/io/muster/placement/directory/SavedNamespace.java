package io.muster.placement.directory;

import io.muster.protocol.ByteReader;
import java.util.List;

/** A namespace as a backup's directory has it. {@link Long#MAX_VALUE} stands for no limit. */
public record SavedNamespace(String name, long generation, long ttlMillis, long quotaBytes) {
    /** Those that were not being dropped, given the saved state of {@code $namespaces} and its group's time. */
    public static List<SavedNamespace> in(ByteReader saved, long now) {
        NamespaceDirectory directory = new NamespaceDirectory();
        directory.restore(saved);
        return directory.lastingAt(now);
    }
}
