package io.muster.client.engine;

import io.muster.protocol.Position;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a named client that must be settled before later ones are sent. Any call waits for a checkpoint, since
 * its floor frees the results before it. A change waits for a repeated read of its object, which the group would take
 * for a rerun's if it came second.
 */
final class Prerequisites {
    private final Map<Call, Set<String>> repeatedReads = new LinkedHashMap<>(2);
    private @Nullable Call checkpoint;

    void add(Call call, List<Request<?>> parts) {
        if (checkpoint != null) {
            checkpoint.holdBack(call);
        }
        for (int i = 0; i < parts.size(); i++) {
            Position position = call.positions[i];
            if (position == null) {
                continue;
            }
            if (position.repeat() > 1) {
                repeatedReads.computeIfAbsent(call, key -> new HashSet<>()).add(objectOf(parts.get(i)));
            } else if (position.isChange() && !repeatedReads.isEmpty()) {
                String object = objectOf(parts.get(i));
                repeatedReads.forEach((read, objects) -> {
                    if (!read.equals(call) && objects.contains(object)) {
                        read.holdBack(call);
                    }
                });
            }
        }
    }

    void follow(Call saving) {
        checkpoint = saving;
    }

    void settled(Call call) {
        if (!repeatedReads.isEmpty()) { // Or the call would be given a hash code, which is slow.
            repeatedReads.remove(call);
        }
        checkpoint = call.equals(checkpoint) ? null : checkpoint;
    }

    private static String objectOf(Request<?> part) {
        return part.payload.current().object;
    }
}
