package io.muster.client.engine.transport;

import io.muster.client.Namespace;
import io.muster.protocol.CallHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client has learned of its cluster since it was given its settings. Its spare connections share this, each under its
 * own lock, so they still find the cluster when every node that was given has gone.
 */
public final class LearnedCluster {
    static final long UNKNOWN_NAMESPACE = -1;

    /** The given ones, and those that the latest welcome listed. */
    volatile List<String> nodes;

    volatile @Nullable String id;
    /** Whether the given addresses are known to lead to one cluster. */
    volatile boolean isProven;

    volatile boolean hasWelcomed;
    volatile long namespace;

    public LearnedCluster(Settings settings) {
        nodes = settings.addresses();
        id = settings.clusterId();
        isProven = settings.clusterId() != null;
        Namespace given = settings.namespace();
        if (given != null) {
            namespace = given.generation();
        } else {
            namespace = settings.namespaceName() == null ? CallHeader.DEFAULT_NAMESPACE : UNKNOWN_NAMESPACE;
        }
    }
}
