package io.muster.placement;

import io.muster.protocol.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the drops that {@link Namespaces} has recorded, at the directory's primary. Every step can be repeated, so
 * a new primary simply starts the current sweep again.
 */
final class NamespaceDrops {
    private static final int MAX_SWEEPS = 16;
    private static final int CALLS_PER_SWEEP = 64;

    private record Step(long generation, boolean sealed) {}

    private final LocalNode node;
    private final Errand asking;
    private final Map<Step, Sweep> sweeps = new LinkedHashMap<>();
    private long askedAtIndex = -1;

    NamespaceDrops(LocalNode node) {
        this.node = node;
        asking = new Errand(node, SystemTypes.NAMESPACES);
    }

    /** Asks what is pending only when the directory's log has moved on. */
    void tick(ClusterMap map, long appliedIndex) {
        if (appliedIndex != askedAtIndex && asking.isFree()) {
            asking.read(Namespaces.PENDING, List.of(), pending -> {
                askedAtIndex = appliedIndex;
                follow((List<?>) Objects.requireNonNull(pending), map);
            });
        }
        List.copyOf(sweeps.values()).forEach(Sweep::advance);
    }

    private void follow(List<?> pending, ClusterMap map) {
        List<Step> steps = Stream.concat(
                        Arrays.stream((long[]) pending.get(1)).mapToObj(generation -> new Step(generation, true)),
                        Arrays.stream((long[]) pending.get(0)).mapToObj(generation -> new Step(generation, false)))
                .limit(MAX_SWEEPS)
                .toList();
        sweeps.keySet().retainAll(steps);
        steps.forEach(
                step -> sweeps.computeIfAbsent(step, _ -> new Sweep(step, map)).advance());
    }

    /**
     * Calls every slot's group once. The map only suggests where to start: a stretch is done when the ends that the
     * groups themselves return have covered it, so a split that the map has not heard of cannot be missed.
     */
    private final class Sweep {
        private final Step step;
        private final Deque<Stretch> waiting = new ArrayDeque<>();
        private final List<Stretch> started = new ArrayList<>();
        private final Errand finishing = new Errand(node, SystemTypes.NAMESPACES);
        private boolean finished;

        Sweep(Step step, ClusterMap map) {
            this.step = step;
            map.dataGroups().forEach(group -> waiting.add(new Stretch(group.id(), group.end())));
        }

        void advance() {
            while (started.size() < CALLS_PER_SWEEP && !waiting.isEmpty()) {
                started.add(waiting.remove());
            }
            List.copyOf(started).forEach(Stretch::advance);
            if (started.isEmpty() && !finished && finishing.isFree()) {
                String method = step.sealed() ? Namespaces.DROPPED : Namespaces.SEALED;
                finishing.write(method, List.of(step.generation()), _ -> finished = true);
            }
        }

        private final class Stretch {
            private final Errand errand = new Errand(node, Operation.RANGE_TYPE);
            private final int end;
            private int next;

            Stretch(int start, int end) {
                this.next = start;
                this.end = end;
            }

            void advance() {
                if (next < end && errand.isFree()) {
                    errand.call(
                            Integer.toString(next),
                            step.sealed() ? "drop" : "seal",
                            List.of(step.generation()),
                            true,
                            this::covered);
                }
            }

            private void covered(@Nullable Object groupEnd) {
                next = Math.toIntExact((Long) Objects.requireNonNull(groupEnd));
                if (next >= end) {
                    started.remove(this);
                }
                Sweep.this.advance();
            }
        }
    }
}
