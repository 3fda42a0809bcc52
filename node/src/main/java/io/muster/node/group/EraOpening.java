package io.muster.node.group;

import io.muster.node.relay.Envelopes;
import io.muster.node.relay.OwnCall;
import io.muster.placement.ClusterMap;
import io.muster.placement.SystemTypes;
import io.muster.state.Slots;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A forced group may have gone back in time, so its first entry tells it what this node knows, before any call. */
final class EraOpening {
    private EraOpening() {}

    static byte @Nullable [] commandFor(int id, long era, Services services, Groups groups) {
        ClusterMap map = services.map().get();
        if (id == Slots.DIRECTORY) {
            return renewal(map, era, services);
        }
        NavigableSet<Integer> slots = possibleSplits(id, map, groups);
        return slots.isEmpty() ? null : Commands.cede(slots);
    }

    /** An era is far above any count of a map's versions. */
    private static byte[] renewal(ClusterMap map, long era, Services services) {
        OwnCall call = new OwnCall(
                SystemTypes.CLUSTER, SystemTypes.CLUSTER_OBJECT, SystemTypes.RENEW, List.of(map.encode(), era), true);
        byte[] envelope = Envelopes.unawaited(services.self(), call);
        return Commands.calls(0, services.clock().clusterTime(), false, envelope, 0, envelope.length);
    }

    /** Where other groups start within its range, and where it was told to split. */
    private static NavigableSet<Integer> possibleSplits(int id, ClusterMap map, Groups groups) {
        NavigableSet<Integer> slots = new TreeSet<>();
        groups.all().forEach(replica -> slots.add(replica.id));
        map.groups().forEach(planned -> slots.add(planned.id() == id ? planned.splitAt() : planned.id()));
        return slots.subSet(id, false, Objects.requireNonNull(groups.find(id)).end(), false);
    }
}
