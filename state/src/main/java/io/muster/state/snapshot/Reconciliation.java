package io.muster.state.snapshot;

import io.muster.protocol.CallHeader;
import io.muster.state.api.GroupState;
import io.muster.state.apply.StateMachine;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.types.StoredType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Gathers what all groups must agree on, from states that date from different times. They come from {@code GroupStates}. */
public final class Reconciliation {
    private final Map<String, StoredType> newestTypes = new TreeMap<>();
    private final NavigableSet<Long> used = new TreeSet<>();
    private final NavigableSet<Long> retired = new TreeSet<>();
    private final NavigableSet<Long> goneBack = new TreeSet<>();
    private final Map<Long, List<Integer>> leftOut = new TreeMap<>();

    /** Whether the replay that gave this state could not tell what some entry of an earlier release meant. */
    public static boolean restsOnGuess(GroupState state) {
        return ((StateMachine) state)
                .namespaces()
                .clocks
                .oldNumbers
                .isUnsureOf(id -> state.start() <= Slots.ofKey(id) && Slots.ofKey(id) < state.end());
    }

    public static List<StoredType> typesOf(GroupState state) {
        return List.copyOf(((StateMachine) state).types().stored().values());
    }

    public void noteTypes(List<StoredType> types) {
        for (StoredType type : types) {
            newestTypes.merge(type.name(), type, (known, other) -> other.supersedes(known) ? other : known);
        }
    }

    public void installNewestTypes(GroupState state) {
        newestTypes.values().forEach(((StateMachine) state).types()::install);
    }

    /**
     * A namespace is also sealed while it is being restored, and then has objects that are only half there. That is no sign
     * of a drop, so the state just gives up its part.
     */
    public void leaveOutArrivingNamespace(GroupState state) {
        StateMachine machine = (StateMachine) state;
        long generation = machine.gate().arrivingGeneration();
        if (generation != 0) {
            machine.gate().onDropped(generation);
            machine.namespaces().empty(generation, Replies.NONE);
            leftOut.computeIfAbsent(generation, _ -> new ArrayList<>()).add(state.start());
        }
    }

    /** The groups whose part of this generation has been left out. */
    public List<Integer> groupsWithout(long generation) {
        return leftOut.getOrDefault(generation, List.of());
    }

    public void noteNamespacesOf(GroupState state) {
        GroupNamespaces namespaces = ((StateMachine) state).namespaces();
        namespaces.forEachDropped(retired::add);
        Arrays.stream(namespaces.goneBack()).forEach(goneBack::add);
        for (NamespaceState space : namespaces.all()) {
            if (space.generation != CallHeader.DEFAULT_NAMESPACE) {
                used.add(space.generation);
            }
            if (space.sealed) {
                retired.add(space.generation);
            }
        }
    }

    /** The generations that some group holds anything of. */
    public long[] usedGenerations() {
        return used.stream().mapToLong(Long::longValue).toArray();
    }

    /** The generations that some group has sealed or dropped. */
    public long[] retiredGenerations() {
        return retired.stream().mapToLong(Long::longValue).toArray();
    }

    /** How many namespaces some group has closed, for having gone back in time. */
    public int goneBackCount() {
        return goneBack.size();
    }
}
