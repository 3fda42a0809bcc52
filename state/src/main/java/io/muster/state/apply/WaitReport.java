package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.LiveObject;
import io.muster.protocol.CallView;
import io.muster.protocol.TaskCalls;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.Waits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The result of {@code $range waiting}. It brings each object's status along, so that looking makes no further calls. */
final class WaitReport {
    private static final Set<String> WITH_STATUS = Set.of("barrier", "allreduce", TaskCalls.TYPE);
    private static final int MOST_OBJECTS = 1000;
    private static final int MOST_STATUS_BYTES = 2 << 20;

    private WaitReport() {}

    /** The call must have no arguments, as {@code status} has none. */
    static Map<String, Object> of(GroupNamespaces spaces, int end, CallView call) {
        ObjectHost host = new ObjectHost(spaces.clocks, spaces.snapshots);
        List<Map<String, Object>> objects = new ArrayList<>();
        long statusBytes = 0;
        long unlisted = 0;
        for (NamespaceState space : spaces.all()) {
            for (Waits waits : space.sealed ? List.<Waits>of() : space.room.byObject()) {
                String type = waits.object.live.type().name();
                // Tasks have a timer, and matter most when no worker is left to wait for them.
                if (waits.waiterCount() == 0 && !type.equals(TaskCalls.TYPE)) {
                    continue;
                }
                if (objects.size() == MOST_OBJECTS || statusBytes > MOST_STATUS_BYTES) {
                    unlisted++;
                    continue;
                }
                Map<String, Object> object = new HashMap<>(Map.of(
                        "namespace",
                        space.generation,
                        "name",
                        new String(waits.object.name, UTF_8),
                        "type",
                        type,
                        "count",
                        waits.waiterCount(),
                        "since",
                        waits.since == Waits.UNKNOWN ? Waits.UNKNOWN : waits.since + spaces.clocks.skippedMillis));
                object.put("time", spaces.clocks.clusterTime);
                if (WITH_STATUS.contains(type) && !(waits.object.live instanceof LiveObject.Deferring)) {
                    host.read(waits.object, "status", call);
                    object.put("status", host.result());
                    statusBytes += host.result().length;
                }
                objects.add(object);
            }
        }
        return Map.of("objects", objects, "unlisted", unlisted, "end", end);
    }
}
