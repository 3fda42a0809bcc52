package io.muster.cli.data;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Durations;
import io.muster.cli.common.InspectionOptions;
import io.muster.cli.common.Json;
import io.muster.cli.common.Sizes;
import io.muster.client.Credentials;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.client.NamespaceLimits;
import io.muster.client.Namespaces;
import io.muster.protocol.CallHeader;
import io.muster.server.monitor.NamespaceUsage;
import io.muster.server.monitor.Ranges;
import io.muster.server.text.SizeText;
import io.muster.state.apply.GoneBackMethods;
import io.muster.state.core.Slots;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "namespace",
        description = "Starts, ends, limits and lists namespaces, each of which holds one run's objects.")
public final class NamespaceCommand {
    private static final Duration PATIENCE_FOR_A_GROUP = Duration.ofSeconds(5);

    /** What the subcommands share. */
    static final class Common {
        @Mixin
        private final ClusterOptions cluster = new ClusterOptions();

        @Option(
                names = "--timeout",
                paramLabel = "TIME",
                defaultValue = "30s",
                description = "Default: ${DEFAULT-VALUE}.")
        private Duration timeout = Duration.ZERO;

        @Option(names = "--json", description = "Prints one JSON object.")
        private boolean json;

        <T> T ask(Function<Namespaces, T> question) {
            try (Muster muster = cluster.client().deadline(timeout).build()) {
                return question.apply(muster.namespaces());
            } catch (IllegalArgumentException e) {
                throw CommandFailure.wrongUsage(String.valueOf(e.getMessage()));
            }
        }
    }

    record Described(String name, long generation, String token) {
        Described(Namespace namespace) {
            this(namespace.name(), namespace.generation(), namespace.token());
        }
    }

    /** The sizes are null if they are unknown, and the limits if there are none. */
    record Row(
            String name,
            long generation,
            String token,
            @Nullable Long bytes,
            @Nullable Long resultBytes,
            @Nullable Long secondsLeft,
            @Nullable Long quotaBytes,
            @Nullable Boolean overQuota) {
        static Row of(NamespaceLimits limits, @Nullable NamespaceUsage usage) {
            Namespace namespace = limits.namespace();
            return new Row(
                    namespace.name(),
                    namespace.generation(),
                    namespace.token(),
                    usage == null ? null : usage.bytes(),
                    usage == null ? null : usage.resultBytes(),
                    limits.timeLeft().map(Duration::toSeconds).orElse(null),
                    limits.quota().isPresent() ? limits.quota().getAsLong() : null,
                    usage == null ? null : usage.overQuota());
        }

        private String size() {
            return bytes == null || resultBytes == null
                    ? "size unknown"
                    : SizeText.format(bytes) + ", of which results " + SizeText.format(resultBytes);
        }

        private String life() {
            return secondsLeft == null ? "no expiry" : Durations.format(Duration.ofSeconds(secondsLeft)) + " left";
        }

        private String limit() {
            if (quotaBytes == null) {
                return Objects.equals(overQuota, true) ? "OVER its tenant's quota" : "no quota";
            }
            return (Objects.equals(overQuota, true) ? "OVER its quota of " : "quota ") + SizeText.format(quotaBytes);
        }
    }

    @Command(description = "Creates a namespace, and prints the token to hand to its workers.")
    void create(
            @Parameters(paramLabel = "NS", description = "Its name.") String name,
            @Option(names = "--ttl", paramLabel = "TIME", description = "Drops it after this long, such as 12h.")
                    @Nullable
                    Duration ttl,
            @Option(
                            names = "--quota",
                            paramLabel = "SIZE",
                            converter = Sizes.class,
                            description = "Refuses growth past this, such as 2GiB.")
                    @Nullable
                    Long quota,
            @Mixin Common common) {
        Namespace created = common.ask(all -> all.create(name, ttl, quota == null ? Long.MAX_VALUE : quota));
        System.out.println(common.json ? Json.line(new Described(created)) : created.token());
    }

    @Command(description = "Frees everything in a namespace, and wakes its waiters with an error.")
    void drop(@Parameters(paramLabel = "NS", description = "Its name or token.") String name, @Mixin Common common) {
        if (!common.ask(all -> name.contains("/") ? all.drop(Namespace.parse(name)) : all.drop(name))) {
            throw CommandFailure.refused("there is no namespace " + name);
        }
        System.out.println(common.json ? Json.line(Map.of("dropped", name)) : "Dropped " + name + ".");
    }

    @Command(description = "Accepts the loss in a namespace that has gone back in time, so that it takes calls again.")
    void reopen(
            @Parameters(paramLabel = "NS", arity = "0..1", description = "Its name or token. Default: the default one.")
                    @Nullable
                    String name,
            @Mixin Common common) {
        long generation = name == null
                ? CallHeader.DEFAULT_NAMESPACE
                : common.ask(all -> InspectionOptions.find(all.list(), name)).generation();
        try (Muster muster = common.cluster.client().deadline(common.timeout).build()) {
            boolean wasClosed = new Ranges(muster)
                    .changeAsync(0, Slots.COUNT, GoneBackMethods.REOPEN, generation).join().stream()
                            .anyMatch(group -> Objects.equals(group.fields().get("was"), true));
            String text = wasClosed ? "Reopened." : "It was not closed.";
            System.out.println(common.json ? Json.line(Map.of("reopened", wasClosed)) : text);
        }
    }

    @Command(
            name = "run-token",
            description = "Prints a secret token for a run's workers, which reaches only this namespace.")
    void runToken(
            @Parameters(paramLabel = "NS", description = "Its name or token.") String name, @Mixin Common common) {
        Credentials credentials = common.cluster
                .credentials()
                .orElseThrow(() -> CommandFailure.wrongUsage("a run token needs a secured cluster's credentials"));
        String token = common.ask(all -> credentials.runToken(InspectionOptions.find(all.list(), name)));
        System.out.println(common.json ? Json.line(Map.of("runToken", token)) : token);
    }

    @Command(description = "Keeps a namespace for at least this long from now.")
    void extend(
            @Parameters(paramLabel = "NS", description = "Its name or token.") String name,
            @Option(names = "--ttl", paramLabel = "TIME", description = "Such as 12h.") @Nullable Duration ttl,
            @Option(names = "--forever", description = "Keeps it until it is dropped.") boolean forever,
            @Mixin Common common) {
        CommandFailure.requireUsage((ttl == null) == forever, "give either --ttl TIME or --forever");
        print(common.ask(all -> all.extend(InspectionOptions.find(all.list(), name), ttl)), common);
    }

    @Command(description = "Sets how much a namespace may hold.")
    void quota(
            @Parameters(paramLabel = "NS", description = "Its name or token.") String name,
            @Parameters(paramLabel = "SIZE", arity = "0..1", converter = Sizes.class, description = "Such as 2GiB.")
                    @Nullable
                    Long bytes,
            @Option(names = "--none", description = "Takes the quota away.") boolean none,
            @Mixin Common common) {
        CommandFailure.requireUsage((bytes == null) == none, "give either a SIZE or --none");
        long quota = bytes == null ? Long.MAX_VALUE : bytes;
        print(common.ask(all -> all.setQuota(InspectionOptions.find(all.list(), name), quota)), common);
    }

    @Command(description = "Prints each namespace's name, token, bytes, time left and quota.")
    void list(@Mixin Common common) {
        // The read comes first: a cluster that is being restored says so, where it would only delay a logged call.
        List<NamespaceLimits> all =
                common.ask(namespaces -> namespaces.list().isEmpty() ? List.of() : namespaces.limits());
        Map<Long, NamespaceUsage> usage = all.isEmpty() ? Map.of() : measure(common);
        List<Row> rows = all.stream()
                .map(limits -> Row.of(
                        limits,
                        usage == null
                                ? null
                                : usage.getOrDefault(limits.namespace().generation(), NamespaceUsage.NONE)))
                .toList();
        if (common.json) {
            System.out.println(Json.line(Map.of("namespaces", rows)));
        } else {
            rows.forEach(row -> System.out.println(
                    InspectionOptions.columns(row.name, row.token, row.size(), row.life(), row.limit())));
        }
    }

    /** Null if a group does not answer, which must not hide the names and tokens. */
    private static @Nullable Map<Long, NamespaceUsage> measure(Common common) {
        Duration patience = Collections.min(List.of(common.timeout, PATIENCE_FOR_A_GROUP));
        try (Muster muster = common.cluster.client().deadline(patience).build()) {
            return NamespaceUsage.measure(muster);
        } catch (CompletionException e) {
            System.err.println("muster: the sizes are unknown: "
                    + Objects.requireNonNullElse(e.getCause(), e).getMessage());
            return null;
        }
    }

    private static void print(NamespaceLimits limits, Common common) {
        Row row = Row.of(limits, null);
        System.out.println(common.json ? Json.line(row) : InspectionOptions.columns(row.name, row.life(), row.limit()));
    }
}
