package io.muster.server.monitor;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.state.Slots;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Walks a cluster's groups, as an operator, to see what they hold. Each group is seen at an instant of its own. */
public final class Inspector implements AutoCloseable {
    private static final long PAGE_OBJECTS = 1000;

    private final Supplier<Muster.Builder> clients;
    private final Muster muster;

    public record Listed(String name, String type, long bytes) {}

    /**
     * A barrier at which somebody waits.
     *
     * @param namespace null for the default one
     * @param missing the named parties that have yet to arrive, as far as the barrier knows them
     */
    public record WaitingBarrier(
            @Nullable String namespace, String name, long round, long parties, long arrived, List<?> missing) {}

    private record Place(long generation, String name) {}

    public Inspector(Supplier<Muster.Builder> clients) {
        this.clients = clients;
        muster = clients.get().build();
    }

    public List<Namespace> namespaces() {
        return muster.namespaces().list();
    }

    /** Gives each object that is there throughout exactly once, in no useful order. */
    public void list(long generation, Consumer<Listed> each) {
        Object cursor = null;
        for (long slot = 0; slot < Slots.COUNT; ) {
            Map<?, ?> page = range(slot, "list", generation, cursor, PAGE_OBJECTS);
            for (Map<?, ?> object : objectsOf(page)) {
                each.accept(new Listed(text(object, "name"), text(object, "type"), number(object, "bytes")));
            }
            if (page.get("next") == null) {
                slot = number(page, "end");
            } else {
                cursor = page.get("next");
            }
        }
    }

    /** The first {@code limit} of them, by namespace and name. */
    public List<WaitingBarrier> waitingBarriers(int limit) {
        Map<Long, List<String>> names = waitingPlaces().stream()
                .sorted(Comparator.comparingLong(Place::generation).thenComparing(Place::name))
                .limit(limit)
                .collect(
                        Collectors.groupingBy(Place::generation, Collectors.mapping(Place::name, Collectors.toList())));
        List<WaitingBarrier> barriers = new ArrayList<>();
        describe(muster, null, names.remove(CallHeader.DEFAULT_NAMESPACE), barriers);
        for (Namespace namespace : names.isEmpty() ? List.<Namespace>of() : namespaces()) {
            if (names.containsKey(namespace.generation())) {
                try (Muster inside = clients.get().namespace(namespace).build()) {
                    describe(inside, namespace.name(), names.get(namespace.generation()), barriers);
                }
            }
        }
        return barriers;
    }

    @Override
    public void close() {
        muster.close();
    }

    private List<Place> waitingPlaces() {
        List<Place> places = new ArrayList<>();
        for (long slot = 0; slot < Slots.COUNT; ) {
            Map<?, ?> page = range(slot, "waiting");
            objectsOf(page).stream()
                    .filter(object -> text(object, "type").equals("barrier"))
                    .forEach(object -> places.add(new Place(number(object, "namespace"), text(object, "name"))));
            slot = number(page, "end");
        }
        return places;
    }

    private static void describe(
            Muster client, @Nullable String namespace, @Nullable List<String> names, List<WaitingBarrier> barriers) {
        for (String name : names == null ? List.<String>of() : names) {
            try {
                Map<?, ?> status = (Map<?, ?>) Objects.requireNonNull(client.read("barrier", name, "status"));
                if (number(status, "waiting") > 0) {
                    barriers.add(new WaitingBarrier(
                            namespace,
                            name,
                            number(status, "round"),
                            number(status, "parties"),
                            number(status, "waiting"),
                            (List<?>) Objects.requireNonNull(status.get("missing"))));
                }
            } catch (MusterException e) {
                // Either of these means that the barrier has gone since the walk.
                if (e.status() != Status.NO_NAMESPACE && e.status() != Status.WRONG_TYPE) {
                    throw e;
                }
            }
        }
    }

    private Map<?, ?> range(long slot, String method, @Nullable Object... arguments) {
        return (Map<?, ?>)
                Objects.requireNonNull(muster.read(Operation.RANGE_TYPE, Long.toString(slot), method, arguments));
    }

    private static List<Map<?, ?>> objectsOf(Map<?, ?> page) {
        List<?> objects = (List<?>) Objects.requireNonNull(page.get("objects"));
        return objects.stream().<Map<?, ?>>map(object -> (Map<?, ?>) object).toList();
    }

    private static String text(Map<?, ?> map, String key) {
        return (String) Objects.requireNonNull(map.get(key));
    }

    private static long number(Map<?, ?> map, String key) {
        return (Long) Objects.requireNonNull(map.get(key));
    }
}
