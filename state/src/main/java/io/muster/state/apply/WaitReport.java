package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.LiveObject;
import io.muster.protocol.CallView;
import io.muster.protocol.TaskCalls;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.SnapshotFormat;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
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

    private final GroupClocks clocks;
    private final ObjectHost host;
    private final CallView call;
    private final List<Map<String, Object>> objects = new ArrayList<>();
    private long statusBytes;
    private long unlisted;

    private WaitReport(GroupNamespaces spaces, CallView call) {
        this.call = call;
        clocks = spaces.clocks;
        host = new ObjectHost(clocks, spaces.snapshots);
    }

    /** The call must have no arguments, as {@code status} has none. */
    static Map<String, Object> of(GroupNamespaces spaces, int end, CallView call) {
        WaitReport report = new WaitReport(spaces, call);
        List<NamespaceState> open =
                spaces.all().stream().filter(space -> !space.sealed).toList();
        open.forEach(report::addAwaited);
        if (report.isSinceVersion7()) {
            open.forEach(report::addUnawaited);
        }
        return Map.of("objects", report.objects, "unlisted", report.unlisted, "end", end);
    }

    private boolean isSinceVersion7() {
        return clocks.version >= SnapshotFormat.FIRST_WITH_TIMES;
    }

    private void addAwaited(NamespaceState space) {
        for (Waits waits : space.room.byObject()) {
            // Tasks have a timer, and matter most when no worker is left to wait for them.
            if (waits.waiterCount() > 0 || waits.object.live.type().name().equals(TaskCalls.TYPE)) {
                add(space, waits.key, waits.object, waits.waiterCount(), waits.since);
            }
        }
    }

    /** The rounds at which parties have arrived and gone on, or died. */
    private void addUnawaited(NamespaceState space) {
        if (space.roundTimes != null) {
            for (Map.Entry<Long, StoredObject> begun : space.roundTimes.starts.begunIn(space)) {
                StoredObject object = begun.getValue();
                if (object.live.hasArrivals() && (object.waits == null || object.waits.waiterCount() == 0)) {
                    add(space, begun.getKey(), object, 0, Waits.UNKNOWN);
                }
            }
        }
    }

    private void add(NamespaceState space, long key, StoredObject stored, int waiters, long waitedSince) {
        if (objects.size() == MOST_OBJECTS || statusBytes > MOST_STATUS_BYTES) {
            unlisted++;
            return;
        }
        String type = stored.live.type().name();
        long began = space.roundTimes == null ? Waits.UNKNOWN : space.roundTimes.starts.firstArrivalAt(key);
        Map<String, Object> object = new HashMap<>();
        object.put("namespace", space.generation);
        object.put("name", new String(stored.name, UTF_8));
        object.put("type", type);
        object.put("count", waiters);
        object.put(
                "since",
                inClusterTime(waitedSince == Waits.UNKNOWN && stored.live.hasArrivals() ? began : waitedSince));
        object.put("time", clocks.clusterTime);
        if (type.equals(TaskCalls.TYPE) && isSinceVersion7()) {
            object.put("began", inClusterTime(began));
            object.put("standstills", clocks.standstills.before(clocks.now));
        }
        if (WITH_STATUS.contains(type) && !(stored.live instanceof LiveObject.Deferring)) {
            host.read(stored, "status", call);
            object.put("status", host.result());
            statusBytes += host.result().length;
        }
        objects.add(object);
    }

    private long inClusterTime(long steadyTime) {
        return steadyTime == Waits.UNKNOWN ? Waits.UNKNOWN : steadyTime + clocks.standstills.skippedMillis();
    }
}
