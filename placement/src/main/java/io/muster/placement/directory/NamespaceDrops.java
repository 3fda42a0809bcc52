package io.muster.placement.directory;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.LocalNode;
import io.muster.protocol.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the drops that {@link NamespaceDirectory} has recorded, at the directory's primary. Every step can be repeated, so
 * a new primary simply starts the current sweep again. One sweep serves many namespaces, and those that a caller waits
 * for have sweeps of their own, so that they never stand behind a heap of expired ones.
 */
public final class NamespaceDrops {
    private static final int CALLS_PER_SWEEP = 64;

    /** The drops that share sweeps. {@link NamespaceDirectory#PENDING} lists them in this order. */
    enum Lane {
        AWAITED_TO_SEAL(true, false),
        AWAITED_TO_DROP(true, true),
        EXPIRED_TO_SEAL(false, false),
        EXPIRED_TO_DROP(false, true);

        final boolean awaited;
        final boolean sealed;

        Lane(boolean awaited, boolean sealed) {
            this.awaited = awaited;
            this.sealed = sealed;
        }
    }

    private final LocalNode node;
    private final RepeatedCall asking;
    private final Map<Lane, Sweep> sweeps = new EnumMap<>(Lane.class);
    private long askedAtIndex = -1;

    public NamespaceDrops(LocalNode node) {
        this.node = node;
        asking = new RepeatedCall(node, SystemTypes.NAMESPACES);
    }

    /** Asks what is pending only when the directory's log has moved on. */
    public void tick(ClusterMap map, long appliedIndex) {
        if (appliedIndex != askedAtIndex && asking.isFree()) {
            asking.read(NamespaceDirectory.PENDING, List.of(), pending -> {
                askedAtIndex = appliedIndex;
                follow((List<?>) Objects.requireNonNull(pending), map);
            });
        }
        List.copyOf(sweeps.values()).forEach(Sweep::advance);
    }

    private void follow(List<?> pending, ClusterMap map) {
        Iterator<?> batches = pending.iterator();
        for (Lane lane : Lane.values()) {
            long[] generations = (long[]) batches.next();
            if (generations.length > 0) {
                sweeps.computeIfAbsent(lane, _ -> new Sweep(lane, generations, map))
                        .advance();
            }
        }
    }

    /**
     * Calls every slot's group once. The map only suggests where to start: a stretch is done when the ends that the
     * groups themselves return have covered it, so a split that the map has not heard of cannot be missed.
     */
    private final class Sweep {
        private final Lane lane;
        private final long[] generations;
        private final Deque<Stretch> waiting = new ArrayDeque<>();
        private final List<Stretch> started = new ArrayList<>();
        private final RepeatedCall finishing = new RepeatedCall(node, SystemTypes.NAMESPACES);

        Sweep(Lane lane, long[] generations, ClusterMap map) {
            this.lane = lane;
            this.generations = generations;
            map.dataGroups().forEach(group -> waiting.add(new Stretch(group.id(), group.end())));
        }

        void advance() {
            while (started.size() < CALLS_PER_SWEEP && !waiting.isEmpty()) {
                started.add(waiting.remove());
            }
            List.copyOf(started).forEach(Stretch::advance);
            if (started.isEmpty() && finishing.isFree()) {
                String method = lane.sealed ? NamespaceDirectory.DROPPED : NamespaceDirectory.SEALED;
                finishing.write(method, List.of(generations), _ -> {
                    sweeps.remove(lane, this);
                    askedAtIndex = -1; // More may have come meanwhile.
                });
            }
        }

        private final class Stretch {
            private final RepeatedCall repeatedCall = new RepeatedCall(node, Operation.RANGE_TYPE);
            private final int end;
            private int next;

            Stretch(int start, int end) {
                this.next = start;
                this.end = end;
            }

            void advance() {
                if (next < end && repeatedCall.isFree()) {
                    repeatedCall.call(
                            Integer.toString(next),
                            lane.sealed ? "drop" : "seal",
                            List.of(generations),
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
