package io.muster.server.monitor;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.state.core.Slots;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Walks a cluster's groups to see what they hold. Each group is seen at an instant of its own. */
public final class Inspector implements AutoCloseable {
    private static final long PAGE_OBJECTS = 1000;

    private final Muster muster;

    public record Listed(String name, String type, long bytes) {}

    public Inspector(Supplier<Muster.Builder> clients) {
        muster = clients.get().build();
    }

    public List<Namespace> namespaces() {
        return muster.namespaces().list();
    }

    /** Gives each object that is there throughout exactly once, in no useful order. */
    public void list(long generation, Consumer<Listed> each) {
        Object cursor = null;
        for (int slot = 0; slot < Slots.COUNT; ) {
            Ranges.Answer page = range(slot, "list", generation, cursor, PAGE_OBJECTS);
            for (Fields object : page.maps("objects")) {
                each.accept(new Listed(object.text("name"), object.text("type"), object.number("bytes")));
            }
            if (page.fields().get("next") == null) {
                slot = page.end();
            } else {
                cursor = page.fields().get("next");
            }
        }
    }

    /** What is kept for each named client. Those without a name are summed under the empty one. */
    public Map<String, Long> bytesByClient(long generation) {
        Map<String, Long> totals = new HashMap<>();
        long from = 0;
        for (int slot = 0; slot < Slots.COUNT; ) {
            Ranges.Answer page = range(slot, "clients", generation, from);
            ((Map<?, ?>) Objects.requireNonNull(page.fields().get("clients")))
                    .forEach((name, bytes) -> totals.merge((String) name, (Long) bytes, Long::sum));
            if (page.fields().get("next") instanceof Long next) {
                from = next;
            } else {
                from = 0;
                slot = page.end();
            }
        }
        return totals;
    }

    public Waiting waiting() {
        List<Ranges.Answer> groups = new Ranges(muster).read(0, Slots.COUNT, "waiting");
        Names names = new Names();
        if (groups.stream()
                .flatMap(group -> group.maps("objects").stream())
                .anyMatch(object -> object.number("namespace") != CallHeader.DEFAULT_NAMESPACE)) {
            namespaces().forEach(names::add);
        }
        return Waiting.of(groups, names::of, muster.clusterTimeMillis().orElse(0));
    }

    @Override
    public void close() {
        muster.close();
    }

    private Ranges.Answer range(int slot, String method, @Nullable Object... arguments) {
        Object page = muster.read(Operation.RANGE_TYPE, Integer.toString(slot), method, arguments);
        return new Ranges.Answer(slot, (Map<?, ?>) Objects.requireNonNull(page));
    }
}
