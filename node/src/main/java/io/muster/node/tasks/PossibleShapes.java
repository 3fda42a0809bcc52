package io.muster.node.tasks;

import io.muster.objects.map.KeyShapes.Effect;
import io.muster.protocol.Layout;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a key may hold after some of a batch's writes. Whether a conditional one succeeds is known only when it is made. */
final class PossibleShapes {
    /** Null stands for a value that nothing can be merged into. */
    private final Set<@Nullable Layout> given = new ObjectOpenHashSet<>(1);

    private boolean mayBeUnchanged;
    private boolean mayBeRemoved;

    PossibleShapes(boolean isRemoved) {
        mayBeRemoved = isRemoved;
        mayBeUnchanged = !isRemoved;
    }

    void write(@Nullable Layout layout, Effect effect) {
        switch (effect) {
            case MERGE, SET -> {
                ruleOutAll();
                given.add(layout);
            }
            case SET_IF_ABSENT -> {
                if (mayBeRemoved) {
                    given.add(layout);
                }
                mayBeRemoved = false;
            }
            case SET_IF_EQUAL -> {
                if (mayBeUnchanged || !given.isEmpty()) {
                    given.add(layout);
                }
            }
        }
    }

    void remove(boolean isCertain) {
        if (isCertain) {
            ruleOutAll();
        }
        mayBeRemoved = true;
    }

    /** Whether such a merge may succeed, whatever the map holds now. */
    boolean mayTake(@Nullable Layout layout) {
        return mayBeRemoved || given.contains(layout);
    }

    boolean mayBeUnchanged() {
        return mayBeUnchanged;
    }

    String describe() {
        return given.stream()
                .map(layout -> layout == null ? "a value that is no number or array" : layout.toString())
                .sorted()
                .collect(Collectors.joining(" or "));
    }

    private void ruleOutAll() {
        given.clear();
        mayBeUnchanged = false;
        mayBeRemoved = false;
    }
}
