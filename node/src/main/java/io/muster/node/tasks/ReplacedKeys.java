package io.muster.node.tasks;

import io.muster.objects.map.KeyShapes;
import io.muster.objects.map.KeyShapes.Effect;
import io.muster.protocol.Layout;
import io.muster.state.apply.CheckedKeys;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows the shapes of the keys that a batch sets or removes in one map, through all its writes to that map. */
final class ReplacedKeys {
    private final Set<String> followed = new HashSet<>();
    private boolean followsAll;

    private final Set<String> replaced = new HashSet<>();
    private boolean isDeleted;

    /** The keys that are known to have a value by now. Null stands for one that nothing can be merged into. */
    private final Map<String, @Nullable Layout> shapes = new HashMap<>();

    private @Nullable String mismatch;

    /** Takes at least each write that is no merge, before any is followed. */
    void expect(KeyShapes write) {
        followsAll |= write.deletesMap();
        write.forEach(
                (key, _, effect) -> {
                    if (effect != Effect.MERGE) {
                        followed.add(key.toString());
                    }
                },
                key -> followed.add(key.toString()));
    }

    /** Takes each write in the order in which they will be made. */
    CheckedKeys follow(KeyShapes write) {
        if (write.deletesMap()) {
            isDeleted = true;
            shapes.clear();
        }
        Map<String, Boolean> checked = new LinkedHashMap<>();
        write.forEach(
                (bytes, layout, effect) -> {
                    String key = bytes.toString();
                    if (effect != Effect.MERGE) {
                        set(key, layout, effect);
                    } else if (followsAll || followed.contains(key)) {
                        merge(key, layout);
                        checked.put(key, isReplaced(key));
                    }
                },
                key -> forget(key.toString()));
        return checked.isEmpty() ? CheckedKeys.NONE : new CheckedKeys(checked);
    }

    /** Why the first merge that cannot follow the batch's earlier writes would be refused. */
    @Nullable
    String mismatch() {
        return mismatch;
    }

    private boolean isReplaced(String key) {
        return isDeleted || replaced.contains(key);
    }

    private void set(String key, @Nullable Layout layout, Effect effect) {
        if (effect == Effect.SET_IF_EQUAL) {
            forget(key); // Whether it succeeds is known only when it is made.
        } else if (effect == Effect.SET || (isReplaced(key) && !shapes.containsKey(key))) {
            replaced.add(key);
            shapes.put(key, layout);
        }
    }

    private void forget(String key) {
        replaced.add(key);
        shapes.remove(key);
    }

    private void merge(String key, @Nullable Layout given) {
        Layout held = shapes.getOrDefault(key, given);
        if (mismatch == null && !Objects.equals(held, given)) {
            mismatch = "cannot merge " + given + " into key '" + key + "', to which an earlier write gives "
                    + (held == null ? "a value that is no number or array" : held);
        }
        shapes.put(key, held);
    }
}
