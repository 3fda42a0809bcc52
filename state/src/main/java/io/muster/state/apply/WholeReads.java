package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.map.LiveMap;
import io.muster.protocol.CallView;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import java.util.List;

/**
 * Foresees the work of calls that read whole maps or wide sums, of which their own length says nothing. Work is counted in
 * bytes of copying. It only decides which thread runs a call, so it may differ between replicas.
 */
public record WholeReads(GroupNamespaces namespaces, Extension extension) {
    private static final byte[] ALL = "all".getBytes(UTF_8);
    private static final byte[] KEYS = "keys".getBytes(UTF_8);
    private static final byte[] MAP = LiveMap.TYPE.name().getBytes(UTF_8);
    private static final byte[] GET = "get".getBytes(UTF_8);
    private static final byte[] PAGE = "page".getBytes(UTF_8);
    private static final byte[] MERGE_AND_GET = "merge-and-get".getBytes(UTF_8);
    private static final int WORK_PER_KEY = 256;

    /** A sum that takes less heap is read in a few milliseconds. */
    private static final int LEAST_WIDE_SUM_BYTES = 1 << 20;

    /** One that takes this much can take 50 ms, which is worth avoiding even if the map cannot be looked at. */
    private static final int LEAST_FEARED_SUM_BYTES = 16 << 20;

    /** A key takes at least 32 bytes of heap. */
    private static final int MOST_WORK_PER_BYTE = 1 + WORK_PER_KEY / 32;

    /** Quick enough to ask of every call, on any thread. An extension's types begin with an at sign. */
    public static boolean mayInclude(CallView call) {
        return isListing(call)
                || showsValue(call)
                || (call.type().length() > 0 && call.bytes()[call.type().offset()] == '@');
    }

    /** Whether an equal call that comes next gets the same result for no more work. */
    public static boolean keepsResult(CallView call) {
        return call.method().is(GET) && call.type().is(MAP);
    }

    long workOf(CallView call) {
        NamespaceState space = namespaces.find(call.namespace());
        long work = 0;
        for (byte[] name : namesOf(call, namespaces.bytes() >= LEAST_WIDE_SUM_BYTES)) {
            StoredObject object = space == null
                    ? null
                    : space.objects.find(Slots.keyOfName(name, 0, name.length), name, 0, name.length);
            if (object != null && object.live instanceof LiveMap map) {
                work += map.mostReadWork() + (showsValue(call) ? 0 : map.bytes() + (long) WORK_PER_KEY * map.size());
            }
        }
        return work;
    }

    long mostWorkOf(CallView call, long stateBytes) {
        return namesOf(call, stateBytes >= LEAST_FEARED_SUM_BYTES).size() * stateBytes * MOST_WORK_PER_BYTE;
    }

    private List<byte[]> namesOf(CallView call, boolean mayHaveWideSum) {
        return isListing(call) || (mayHaveWideSum && showsValue(call))
                ? List.of(call.name().toArray())
                : extension.mapsReadWhole(call);
    }

    private static boolean showsValue(CallView call) {
        CallView.Span method = call.method();
        return (method.is(GET) || method.is(PAGE) || method.is(MERGE_AND_GET))
                && call.type().is(MAP);
    }

    private static boolean isListing(CallView call) {
        return call.method().is(ALL) || call.method().is(KEYS);
    }
}
