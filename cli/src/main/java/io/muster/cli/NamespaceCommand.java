package io.muster.cli;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.client.Namespaces;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "namespace", description = "Starts, ends and lists namespaces, each of which holds one run's objects.")
final class NamespaceCommand {
    /** What the three subcommands share. */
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

    @Command(description = "Creates a namespace, and prints the token to hand to its workers.")
    void create(
            @Parameters(paramLabel = "NS", description = "Its name.") String name,
            @Option(names = "--ttl", paramLabel = "TIME", description = "Drops it after this long, such as 12h.")
                    @Nullable
                    Duration ttl,
            @Mixin Common common) {
        Namespace created = common.ask(all -> ttl == null ? all.create(name) : all.create(name, ttl));
        System.out.println(common.json ? Json.line(new Described(created)) : created.token());
    }

    @Command(description = "Frees everything in a namespace, and wakes its waiters with an error.")
    void drop(@Parameters(paramLabel = "NS", description = "Its name or token.") String name, @Mixin Common common) {
        if (!common.ask(all -> name.contains("/") ? all.drop(Namespace.parse(name)) : all.drop(name))) {
            throw CommandFailure.refused("there is no namespace " + name);
        }
        System.out.println(common.json ? Json.line(Map.of("dropped", name)) : "Dropped " + name + ".");
    }

    @Command(description = "Prints each namespace's name and token.")
    void list(@Mixin Common common) {
        List<Described> all =
                common.ask(Namespaces::list).stream().map(Described::new).toList();
        if (common.json) {
            System.out.println(Json.line(Map.of("namespaces", all)));
        } else {
            all.forEach(namespace -> System.out.println(namespace.name() + "\t" + namespace.token()));
        }
    }
}
