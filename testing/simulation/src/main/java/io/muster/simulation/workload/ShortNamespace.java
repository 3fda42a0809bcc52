package io.muster.simulation.workload;

import io.muster.client.Namespace;
import io.muster.simulation.cluster.Cluster;

/** Random calls in a namespace that is dropped under them. */
public final class ShortNamespace implements Workload {
    private final RandomCalls calls;
    private boolean dropped;

    public ShortNamespace(Cluster cluster, Namespace namespace, long lifetime) {
        calls = new RandomCalls(cluster, namespace);
        cluster.world().after(lifetime, () -> cluster.operator().dropNamespace(namespace, () -> dropped = true));
    }

    @Override
    public void finish() {
        calls.finish();
    }

    @Override
    public boolean isFinished() {
        return dropped && calls.isFinished();
    }
}
