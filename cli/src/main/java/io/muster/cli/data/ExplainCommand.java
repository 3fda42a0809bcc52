package io.muster.cli.data;

import io.muster.cli.common.InspectionOptions;
import io.muster.cli.common.Json;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.objects.core.HoldUp;
import io.muster.protocol.TaskCalls;
import io.muster.server.monitor.ExplainedRound;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "explain",
        description = "Shows a run's slowest rounds, who came last, and any node that was down or slow.")
public final class ExplainCommand implements Runnable {
    @Parameters(
            paramLabel = "NAMESPACE",
            description = "Its name or token. It may have been dropped within the last day.")
    private String namespace = "";

    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    @Mixin
    private final InspectionOptions options = new InspectionOptions();

    @Override
    public void run() {
        List<ExplainedRound> rounds = ask();
        if (json) {
            System.out.println(Json.line(Map.of("rounds", rounds)));
        } else if (rounds.isEmpty()) {
            System.out.println("No round or set of tasks has ended in this namespace.");
        } else {
            rounds.forEach(round -> lines(round).forEach(line -> System.out.println(InspectionOptions.columns(line))));
        }
    }

    private List<ExplainedRound> ask() {
        Namespace token = namespace.contains("/") ? Namespace.parse(namespace) : null;
        try (Muster muster =
                (token == null ? options.client() : options.client().namespace(token)).build()) {
            return ExplainedRound.ask(
                            muster, token == null ? namespace : token.name(), token == null ? 0 : token.generation())
                    .join();
        }
    }

    private static List<String> lines(ExplainedRound round) {
        boolean isSet = round.type().equals(TaskCalls.TYPE);
        List<String> lines = new ArrayList<>();
        lines.add("%s %s%s took %s, until %s"
                .formatted(
                        round.type(),
                        round.object(),
                        isSet ? "" : ", round " + round.round() + ",",
                        time(round.seconds()),
                        round.ended()));
        String last = round.last().stream().map(String::valueOf).collect(Collectors.joining(", "));
        lines.add("  last: %s, %s after half had come"
                .formatted(last.isEmpty() ? "not named" : last, time(round.lateSeconds())));
        lines.add("  workers: %s; uploads: %s; commit: %s"
                .formatted(time(round.workersSeconds()), time(round.uploadsSeconds()), time(round.commitSeconds())));
        round.holdUps()
                .forEach((holder, how) -> lines.add("  worker " + holder + " " + HoldUp.ofWord(how).description));
        if (round.outageSeconds() > 0) {
            lines.add("  the commit includes an outage of " + time(round.outageSeconds()));
        }
        round.troubles().forEach((node, trouble) -> lines.add("  node " + node + " was " + trouble));
        return lines;
    }

    private static String time(double seconds) {
        return String.format(Locale.ROOT, "%.3f s", seconds);
    }
}
