package io.muster.server.monitor;

import io.muster.protocol.ByteReader;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import io.muster.state.core.Standstills;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What workers are held up by, the most worrying first. A namespace is null for the default one, and a wait's age is null
 * where a replica has it only from a snapshot.
 *
 * @param unlisted how many more objects with waiters or tasks the groups have than they list
 */
public record Waiting(List<Barrier> barriers, List<Tasks> tasks, List<Other> others, long unlisted) {
    /**
     * A barrier or an allreduce at which somebody waits, or has arrived.
     *
     * @param missing the named parties that have yet to arrive, as far as the barrier knows them
     */
    public record Barrier(
            @Nullable String namespace,
            String type,
            String name,
            long waiters,
            @Nullable Long millis,
            long round,
            long parties,
            long arrived,
            List<?> missing) {}

    /**
     * A set of tasks that is not done.
     *
     * @param aborted why, if it was
     * @param outstanding the first 1,000 that have been handed out: the failing ones, then the lapsed, then the oldest
     */
    public record Tasks(
            @Nullable String namespace,
            String name,
            long count,
            long done,
            long unclaimed,
            long lapsed,
            long failing,
            long millis,
            @Nullable String aborted,
            List<Task> outstanding) {}

    /** A task that has been handed out. {@code error} is that of its last failure. */
    public record Task(
            long task,
            String state,
            List<?> holders,
            long attempts,
            long millis,
            @Nullable String error) {
        static Task of(Fields task, LongUnaryOperator trueAge) {
            return new Task(
                    task.number("task"),
                    task.text("state"),
                    task.list("holders"),
                    task.number("attempts"),
                    trueAge.applyAsLong(task.number("millis")),
                    (String) task.fields().get("error"));
        }
    }

    /** A value, latch, queue, semaphore or deployed object at which somebody waits. */
    public record Other(
            @Nullable String namespace,
            String type,
            String name,
            long waiters,
            @Nullable Long millis) {}

    /** From the groups' answers to {@code waiting}, at this cluster time. */
    public static Waiting of(List<Ranges.Answer> groups, LongFunction<@Nullable String> namespaces, long now) {
        long unlisted =
                groups.stream().mapToLong(group -> group.number("unlisted")).sum();
        Waiting all = new Waiting(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), unlisted);
        groups.stream()
                .flatMap(group -> group.maps("objects").stream())
                .filter(object -> !object.text("type").startsWith("$"))
                .sorted(Comparator.comparingLong((Fields object) -> object.number("since"))
                        .thenComparing(object -> object.text("name")))
                .forEach(object -> all.add(object, namespaces.apply(object.number("namespace")), now));
        all.tasks.sort(Comparator.comparing((Tasks set) -> set.aborted == null)
                .thenComparing(set -> set.failing == 0)
                .thenComparing(set -> set.lapsed == 0));
        return all;
    }

    /** The namespaces in which somebody waits, or tasks are being done. The default one is null. */
    Set<@Nullable String> busyNamespaces() {
        Set<@Nullable String> busy = new HashSet<>();
        barriers.forEach(barrier -> busy.add(barrier.namespace));
        tasks.stream().filter(set -> set.aborted == null).forEach(set -> busy.add(set.namespace));
        others.forEach(other -> busy.add(other.namespace));
        return busy;
    }

    public boolean isEmpty() {
        return barriers.isEmpty() && tasks.isEmpty() && others.isEmpty() && unlisted == 0;
    }

    private void add(Fields object, @Nullable String namespace, long now) {
        String type = object.text("type");
        String name = object.text("name");
        long waiters = object.number("count");
        Long millis = object.number("since") < 0 ? null : Math.max(0, now - object.number("since"));
        if (!(object.fields().get("status") instanceof byte[] result)) {
            others.add(new Other(namespace, type, name, waiters, millis));
            return;
        }
        Fields status = new Fields.Of(
                (Map<?, ?>) Objects.requireNonNull(Values.read(new ByteReader(result, 1, result.length - 1))));
        if (!type.equals(TaskCalls.TYPE)) {
            barriers.add(new Barrier(
                    namespace,
                    type,
                    name,
                    waiters,
                    millis,
                    status.number("round"),
                    status.number("parties"),
                    status.number("waiting"),
                    status.list("missing")));
        } else if (status.number("done") < status.number("count")) {
            // A quiet group's clock stands at its last entry.
            long quietMillis = Math.max(0, now - object.number("time"));
            long[] standstills = object.fields().get("standstills") instanceof long[] pairs ? pairs : new long[0];
            long setMillis = object.fields().get("began") instanceof Long began && began >= 0
                    ? Math.max(0, now - began)
                    : Standstills.addTo(status.number("millis"), standstills) + quietMillis;
            LongUnaryOperator trueAge = age -> Math.min(setMillis, Standstills.addTo(age, standstills) + quietMillis);
            tasks.add(new Tasks(
                    namespace,
                    name,
                    status.number("count"),
                    status.number("done"),
                    status.number("unclaimed"),
                    status.number("lapsed"),
                    status.number("failing"),
                    setMillis,
                    (String) status.fields().get("aborted"),
                    status.maps("outstanding").stream()
                            .map(task -> Task.of(task, trueAge))
                            .toList()));
        }
    }
}
