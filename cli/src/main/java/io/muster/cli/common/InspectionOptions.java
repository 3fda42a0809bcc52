package io.muster.cli.common;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.server.monitor.Inspector;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that look inside the groups share. */
public final class InspectionOptions {
    /** Control characters, and those that change the direction of the text that follows. */
    static final Pattern STEERS_TERMINAL = Pattern.compile("[\\p{Cc}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--timeout", paramLabel = "TIME", description = "For each group's answer. Default: 10s.")
    private Duration timeout = Duration.ofSeconds(10);

    public Inspector inspector() {
        return new Inspector(this::client);
    }

    public Muster.Builder client() {
        return cluster.client().deadline(timeout);
    }

    public static Namespace find(Inspector inspector, String nameOrToken) {
        return find(inspector.namespaces(), nameOrToken);
    }

    public static Namespace find(List<Namespace> namespaces, String nameOrToken) {
        return namespaces.stream()
                .filter(namespace -> namespace.name().equals(nameOrToken)
                        || namespace.token().equals(nameOrToken))
                .findFirst()
                .orElseThrow(() -> CommandFailure.refused("there is no namespace " + nameOrToken));
    }

    /** One line, in which users' names can neither break a column nor steer the terminal. */
    public static String columns(Object... cells) {
        return Arrays.stream(cells)
                .map(cell -> STEERS_TERMINAL.matcher(cell.toString()).replaceAll("?"))
                .collect(Collectors.joining("\t"));
    }
}
