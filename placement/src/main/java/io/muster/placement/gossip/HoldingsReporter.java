package io.muster.placement.gossip;

import io.muster.placement.map.GossipMessage;
import io.muster.placement.map.GossipMessage.Holdings;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.LocalNode;
import io.muster.placement.map.ReplicaReport;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Tells the directory how much this node holds. A node that is nearly empty speaks only when it is asked. */
public final class HoldingsReporter {
    private static final int NOTABLE_CHANGE_PERCENT = 2;

    private final LocalNode node;
    private final HousekeepingSettings settings;
    private final Consumer<GossipMessage> directory;
    private long toldBytes;
    private long toldAt;
    private boolean asked;

    public HoldingsReporter(LocalNode node, HousekeepingSettings settings, Consumer<GossipMessage> directory) {
        this.node = node;
        this.settings = settings;
        this.directory = directory;
    }

    public void onQuery() {
        asked = true;
    }

    public void measure(List<ReplicaReport> replicas, long now) {
        long limit = node.limitBytes();
        long held = replicas.stream().mapToLong(ReplicaReport::bytes).sum();
        boolean changed = Math.abs(held - toldBytes) > limit / 100 * NOTABLE_CHANGE_PERCENT;
        boolean due = now - toldAt >= (changed ? settings.pulseMillis() : settings.balanceMillis());
        if (!asked && !(due && Holdings.isNotable(Math.max(held, toldBytes), limit))) {
            return;
        }
        Map<Integer, Long> densities = new TreeMap<>();
        for (ReplicaReport replica : replicas) {
            if (replica.group() != Slots.DIRECTORY && replica.end() > replica.group()) {
                densities.put(replica.group(), replica.bytes() * Slots.COUNT / (replica.end() - replica.group()));
            }
        }
        asked = false;
        toldBytes = held;
        toldAt = now;
        directory.accept(new Holdings(held, limit, densities));
    }
}
