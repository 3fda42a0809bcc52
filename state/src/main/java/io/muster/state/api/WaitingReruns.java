package io.muster.state.api;

import io.muster.objects.core.Holder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The reruns that wait for their leases at one semaphore, and the {@linkplain Holder#name names} of those who hold it. */
public record WaitingReruns(long generation, List<Holder> reruns, List<Long> holders) {
    private record Worker(long generation, long name) {}

    /** Leaves only the workers that wait for each other in a circle, and those that lie between two circles. */
    public static List<WaitingReruns> inCircles(List<WaitingReruns> semaphores) {
        List<WaitingReruns> left = semaphores;
        for (List<WaitingReruns> before = List.of(); !left.equals(before); left = withoutEnds(before)) {
            before = left;
        }
        return left;
    }

    /** Drops the workers that wait for nobody, and those that nobody waits for. */
    private static List<WaitingReruns> withoutEnds(List<WaitingReruns> semaphores) {
        Set<Worker> waiting = new HashSet<>();
        Set<Worker> awaited = new HashSet<>();
        for (WaitingReruns at : semaphores) {
            List<Long> waiters = at.reruns.stream().map(Holder::name).distinct().toList();
            waiting.addAll(at.facingAnother(waiters, at.holders));
            awaited.addAll(at.facingAnother(at.holders, waiters));
        }
        waiting.retainAll(awaited);
        List<WaitingReruns> left = new ArrayList<>();
        semaphores.forEach(at -> left.add(at.only(waiting)));
        left.removeIf(at -> at.reruns.isEmpty());
        return left;
    }

    private List<Worker> facingAnother(List<Long> names, List<Long> others) {
        return names.stream()
                .filter(name -> !others.stream().allMatch(name::equals))
                .map(name -> new Worker(generation, name))
                .toList();
    }

    private WaitingReruns only(Set<Worker> kept) {
        return new WaitingReruns(
                generation,
                reruns.stream()
                        .filter(rerun -> kept.contains(new Worker(generation, rerun.name())))
                        .toList(),
                holders.stream()
                        .filter(name -> kept.contains(new Worker(generation, name)))
                        .toList());
    }
}
