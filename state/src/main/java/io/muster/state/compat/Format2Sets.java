package io.muster.state.compat;

import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import java.util.ArrayList;
import java.util.List;

/** Turns a group's sets of tasks from those of version 2 into today's. */
public final class Format2Sets {
    private record Found(StoredObject object, long key, Format2Tasks set) {}

    private Format2Sets() {}

    public static void upgradeAll(GroupNamespaces namespaces) {
        for (NamespaceState each : List.copyOf(namespaces.all())) {
            List<Found> sets = new ArrayList<>();
            each.objects.forEach((object, key) -> {
                if (object.live instanceof Format2Tasks set) {
                    sets.add(new Found(object, key, set));
                }
            });
            for (Found found : sets) {
                NamespaceState space = namespaces.change(each.generation);
                namespaces.snapshots.beforeChange(space.generation, found.object);
                found.object.live = found.set.upgraded();
                space.objects.reweigh(found.key, found.object);
            }
        }
    }
}
