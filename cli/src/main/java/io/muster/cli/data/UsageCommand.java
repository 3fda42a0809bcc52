package io.muster.cli.data;

import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.InspectionOptions;
import io.muster.cli.common.Json;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import io.muster.server.monitor.Inspector;
import io.muster.server.monitor.NamespaceUsage;
import io.muster.server.text.SizeText;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "usage", description = "Shows which namespaces, objects and clients hold the most memory.")
public final class UsageCommand implements Runnable {
    private static final int MAX_TOP = 100_000;

    @Option(names = "--namespace", paramLabel = "NS", description = "A namespace's name or token. Default: all.")
    private @Nullable String only;

    @Option(names = "--top", paramLabel = "N", description = "How many of each to show. Default: 10.")
    private int top = 10;

    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    @Mixin
    private final InspectionOptions options = new InspectionOptions();

    /**
     * @param namespace null for the default one
     * @param type of an object
     * @param name null for a whole namespace, and for all its clients without names
     */
    record Holder(
            long bytes,
            @Nullable String namespace,
            @Nullable String type,
            @Nullable String name) {}

    record Report(List<Holder> namespaces, List<Holder> objects, List<Holder> clients) {}

    /** Keeps the largest of those that it is offered. */
    private final class Largest {
        private static final Comparator<Holder> ORDER = Comparator.comparingLong(Holder::bytes);

        private final Queue<Holder> kept = new PriorityQueue<>(ORDER);

        boolean wouldKeep(long bytes) {
            return kept.size() < top ? bytes > 0 : bytes > kept.element().bytes;
        }

        void offer(Holder holder) {
            kept.add(holder);
            if (kept.size() > top) {
                kept.remove();
            }
        }

        List<Holder> sorted() {
            return kept.stream().sorted(ORDER.reversed()).toList();
        }
    }

    @Override
    public void run() {
        CommandFailure.requireUsage(top >= 1 && top <= MAX_TOP, "--top must be from 1 to " + MAX_TOP);
        Report report;
        try (Inspector inspector = options.inspector();
                Muster muster = options.client().build()) {
            report = report(inspector, NamespaceUsage.measure(muster));
        }
        if (json) {
            System.out.println(Json.line(report));
            return;
        }
        System.out.println("Namespaces");
        report.namespaces.forEach(holder -> print(holder, ""));
        System.out.println("\nObjects");
        report.objects.forEach(holder -> print(holder, holder.type + " " + holder.name));
        System.out.println("\nClients, by the results that are kept for them");
        report.clients.forEach(
                holder -> print(holder, Objects.requireNonNullElse(holder.name, "(all without a name)")));
    }

    private Report report(Inspector inspector, Map<Long, NamespaceUsage> usage) {
        Map<Long, @Nullable String> names = new HashMap<>();
        if (only == null) {
            names.put(CallHeader.DEFAULT_NAMESPACE, null);
        }
        for (Namespace each :
                only == null ? inspector.namespaces() : List.of(InspectionOptions.find(inspector, only))) {
            names.put(each.generation(), each.name());
        }
        Largest namespaces = new Largest();
        Largest objects = new Largest();
        Largest clients = new Largest();
        // Largest first, so that most of the small ones need no look inside.
        usage.entrySet().stream()
                .filter(entry -> names.containsKey(entry.getKey()))
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingLong(NamespaceUsage::bytes).reversed()))
                .forEach(entry -> {
                    namespaces.offer(new Holder(entry.getValue().bytes(), names.get(entry.getKey()), null, null));
                    lookInside(
                            inspector, entry.getKey(), names.get(entry.getKey()), entry.getValue(), objects, clients);
                });
        return new Report(namespaces.sorted(), objects.sorted(), clients.sorted());
    }

    private static void lookInside(
            Inspector inspector,
            long generation,
            @Nullable String namespace,
            NamespaceUsage usage,
            Largest objects,
            Largest clients) {
        try {
            if (objects.wouldKeep(usage.bytes() - usage.resultBytes())) {
                inspector.list(
                        generation,
                        object -> objects.offer(new Holder(object.bytes(), namespace, object.type(), object.name())));
            }
            if (clients.wouldKeep(usage.resultBytes())) {
                inspector
                        .bytesByClient(generation)
                        .forEach((name, bytes) ->
                                clients.offer(new Holder(bytes, namespace, null, name.isEmpty() ? null : name)));
            }
        } catch (MusterException e) {
            if (e.status() != Status.NO_NAMESPACE) { // It was dropped meanwhile.
                throw e;
            }
        }
    }

    private static void print(Holder holder, String what) {
        String size = "%12s".formatted(SizeText.format(holder.bytes));
        System.out.println(
                InspectionOptions.columns(size, Objects.requireNonNullElse(holder.namespace, "(default)"), what)
                        .stripTrailing());
    }
}
