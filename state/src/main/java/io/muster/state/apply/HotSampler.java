package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.state.api.HotObject;
import io.muster.state.namespace.StoredObject;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Notes about one call in 64, to tell which objects are busiest. It is not replicated. */
final class HotSampler {
    private static final int MEAN_GAP = 64;
    private static final int SAMPLES = 256;
    private static final int REPORTED = 10;

    private final long[] namespaces = new long[SAMPLES];
    private final String[] types = new String[SAMPLES];
    private final byte[][] names = new byte[SAMPLES][];
    private long calls;
    private long nextSampledCall;
    private long samples;

    void count(long namespace, StoredObject object, int times) {
        long end = calls + times;
        while (nextSampledCall < end && calls < end) {
            calls = Math.max(calls, nextSampledCall);
            count(namespace, object);
        }
        calls = end;
    }

    void count(long namespace, StoredObject object) {
        if (calls++ < nextSampledCall) {
            return;
        }
        int at = (int) (samples++ % SAMPLES);
        namespaces[at] = namespace;
        types[at] = object.live.type().name();
        names[at] = object.name;
        // Uneven gaps, so that a workload with a period cannot hide an object.
        nextSampledCall = calls + Math.floorMod(HashCommon.murmurHash3(calls), 2 * MEAN_GAP);
    }

    List<HotObject> take() {
        int kept = (int) Math.min(samples, SAMPLES);
        Map<HotObject, Long> hits = new LinkedHashMap<>();
        for (int i = 0; i < kept; i++) {
            hits.merge(new HotObject(namespaces[i], types[i], new String(names[i], UTF_8), 0), 1L, Long::sum);
        }
        long total = calls;
        calls = nextSampledCall = samples = 0;
        return hits.entrySet().stream()
                .map(hit -> withCalls(hit.getKey(), hit.getValue() * total / kept))
                .sorted(Comparator.comparingLong(HotObject::calls).reversed())
                .limit(REPORTED)
                .toList();
    }

    private static HotObject withCalls(HotObject object, long calls) {
        return new HotObject(object.namespace(), object.type(), object.name(), calls);
    }
}
