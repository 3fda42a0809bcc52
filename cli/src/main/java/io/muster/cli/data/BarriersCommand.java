package io.muster.cli.data;

import io.muster.cli.common.Durations;
import io.muster.cli.common.InspectionOptions;
import io.muster.cli.common.Json;
import io.muster.server.monitor.Inspector;
import io.muster.server.monitor.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "barriers",
        description = "Shows where workers wait, who is missing there, and who holds unfinished tasks.")
public final class BarriersCommand implements Runnable {
    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    @Mixin
    private final InspectionOptions options = new InspectionOptions();

    @Override
    public void run() {
        Waiting waiting;
        try (Inspector inspector = options.inspector()) {
            waiting = inspector.waiting();
        }
        if (json) {
            System.out.println(Json.line(waiting));
        } else if (waiting.isEmpty()) {
            System.out.println("Nobody is waiting, and no set of tasks is under way.");
        } else {
            Stream.of(
                            waiting.barriers().stream().map(BarriersCommand::sentence),
                            waiting.others().stream().map(BarriersCommand::sentence),
                            waiting.tasks().stream().flatMap(BarriersCommand::lines),
                            Stream.of("and " + waiting.unlisted() + " more objects")
                                    .filter(_ -> waiting.unlisted() > 0))
                    .flatMap(lines -> lines)
                    .forEach(line -> System.out.println(InspectionOptions.columns(line)));
        }
    }

    private static Stream<String> lines(Waiting.Tasks tasks) {
        long handedOut = tasks.count() - tasks.done() - tasks.unclaimed();
        String summary = "%s: %d of %d tasks done, %s"
                .formatted(
                        place(tasks.name(), tasks.namespace()),
                        tasks.done(),
                        tasks.count(),
                        Objects.requireNonNullElse(
                                tasks.aborted(), handedOut + " handed out, " + tasks.unclaimed() + " unclaimed"));
        return Stream.concat(Stream.of(summary), tasks.outstanding().stream().map(BarriersCommand::line));
    }

    private static String line(Waiting.Task task) {
        return "  task %d: %s, attempt %d, claimed %s ago%s%s"
                .formatted(
                        task.task(),
                        task.state(),
                        task.attempts(),
                        Durations.format(Duration.ofMillis(task.millis())),
                        task.holders().isEmpty()
                                ? ""
                                : task.holders().stream()
                                        .map(String::valueOf)
                                        .collect(Collectors.joining(", ", " by ", "")),
                        task.error() == null ? "" : "; " + task.error());
    }

    private static String sentence(Waiting.Other object) {
        return "%s: %d waiting at this %s%s"
                .formatted(
                        place(object.name(), object.namespace()),
                        object.waiters(),
                        object.type(),
                        age(object.millis()));
    }

    private static String age(@Nullable Long millis) {
        return millis == null ? "" : "; waited " + Durations.format(Duration.ofMillis(millis));
    }

    private static String place(String name, @Nullable String namespace) {
        return namespace == null ? name : name + " in " + namespace;
    }

    private static String sentence(Waiting.Barrier barrier) {
        String place = place(barrier.name(), barrier.namespace());
        if (barrier.arrived() == 0) {
            return "%s: round %d, no party has arrived, %d waiting%s"
                    .formatted(place, barrier.round(), barrier.waiters(), age(barrier.millis()));
        }
        List<String> missing = new ArrayList<>();
        barrier.missing().forEach(party -> missing.add(String.valueOf(party)));
        long unnamed = barrier.parties() - barrier.arrived() - missing.size();
        if (unnamed > 0) {
            missing.add(unnamed + " not named");
        }
        return "%s: round %d, %d of %d arrived; missing: %s%s"
                .formatted(
                        place,
                        barrier.round(),
                        barrier.arrived(),
                        barrier.parties(),
                        String.join(", ", missing),
                        age(barrier.millis()));
    }
}
