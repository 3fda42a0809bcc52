package io.muster.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.InspectionOptions;
import io.muster.client.Muster;
import io.muster.client.Task;
import io.muster.client.Tasks;
import io.muster.server.text.CallText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tasks",
        description = {
            "Runs a program for each task that it can claim, until all are done. With no program, waits for that.",
            "The program finds its task's number in MUSTER_TASK, and prints its writes, one a line, as "
                    + "TYPE NAME METHOD [ARG...]. Text with spaces goes in JSON's quotes. "
                    + "They count once if it exits with 0, and otherwise not at all."
        },
        footerHeading = "%nExample:%n",
        footer = "  muster tasks squares --count 100 -- sh -c 'echo counter sum add $((MUSTER_TASK * MUSTER_TASK))'")
public final class TasksCommand implements Runnable {
    private static final int SHOWN_CHARS = 200;

    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the set of tasks.")
    private String name = "";

    @Parameters(index = "1..*", paramLabel = "PROGRAM", description = "The program and its arguments, after --.")
    private List<String> program = List.of();

    @Option(
            names = "--count",
            paramLabel = "N",
            description = "How many tasks the set has. Workers and waiters need it.")
    private @Nullable Integer count;

    @Option(
            names = "--job",
            paramLabel = "TEXT",
            description = "The set refuses workers with another job than its first's.")
    private @Nullable String job;

    @Option(names = "--failures", description = "Only lists the failed tasks, with their tracebacks.")
    private boolean listsFailures;

    @Option(names = "--reopen", description = "First reopens the set, if failed attempts have aborted it.")
    private boolean reopens;

    @Option(names = "--lease", paramLabel = "TIME", description = "How long a dead worker keeps a task. Default: 10s.")
    private Duration lease = Duration.ofSeconds(10);

    @Option(names = "--batch", paramLabel = "N", description = "Claims this many tasks at a time. Default: 1.")
    private int batch = 1;

    @Option(
            names = "--max-attempts",
            paramLabel = "N",
            description = "Aborts the set when a task has failed N times. Default: 10.")
    private @Nullable Integer attempts;

    @Option(names = "--no-duplicates", description = "Never runs a task again while its lease holds.")
    private boolean noDuplicates;

    @Option(names = "--namespace", paramLabel = "NS", description = "A namespace's name or token.")
    private @Nullable String namespace;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        if (count == null && (!program.isEmpty() || !(listsFailures || reopens))) {
            throw CommandFailure.wrongUsage("Missing required option: '--count=N'");
        }
        Muster.Builder builder = cluster.client();
        try (TaskProcesses processes = new TaskProcesses();
                Muster muster = (namespace == null ? builder : builder.namespace(namespace)).connect()) {
            Tasks tasks = muster.tasks(name, count == null ? 0 : count)
                    .withLease(lease)
                    .inBatchesOf(batch);
            tasks = attempts == null ? tasks : tasks.withMaxAttempts(attempts);
            tasks = job == null ? tasks : tasks.forJob(job);
            if (listsFailures) {
                tasks.failures().forEach(TasksCommand::show);
            }
            if (reopens) {
                System.err.println(tasks.reopen() ? "The set is open again." : "The set was not aborted.");
            }
            if (listsFailures || count == null) {
                return;
            } else if (program.isEmpty()) {
                tasks.await();
            } else {
                (noDuplicates ? tasks.withoutDuplicates() : tasks).run(task -> runProgram(task, processes));
            }
        } catch (CancellationException e) {
            throw CommandFailure.refused(String.valueOf(e.getMessage()));
        } catch (IllegalArgumentException e) {
            throw CommandFailure.wrongUsage(String.valueOf(e.getMessage()));
        }
    }

    private static void show(Map<String, Object> failure) {
        System.out.println(InspectionOptions.columns("task %s, failures: %s, the last at %s: %s"
                .formatted(failure.get("task"), failure.get("failures"), failure.get("holder"), failure.get("error"))));
        String.valueOf(failure.get("traceback"))
                .replace("\t", "  ")
                .lines()
                .forEach(line -> System.out.println(InspectionOptions.columns("  " + line)));
    }

    private void runProgram(Task task, TaskProcesses processes) {
        ProcessBuilder builder = new ProcessBuilder(program).redirectError(Redirect.INHERIT);
        builder.environment().put("MUSTER_TASK", Integer.toString(task.index()));
        try {
            // The JDK closes a process's output when it exits, whatever its children still have to
            // print. cat exits last.
            List<Process> pipeline = processes.start(List.of(builder, new ProcessBuilder("cat")));
            Process process = pipeline.getFirst();
            process.getOutputStream().close();
            try (BufferedReader lines = new BufferedReader(
                    new InputStreamReader(pipeline.getLast().getInputStream(), UTF_8.newDecoder()))) {
                for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                    addWrite(task, line);
                }
                int status = process.onExit().join().exitValue();
                if (status != 0) {
                    throw CommandFailure.refused(program.getFirst() + " exited with " + status + " in " + task);
                }
                if (pipeline.getLast().onExit().join().exitValue() != 0) {
                    throw CommandFailure.refused("the output of " + task + " was cut off");
                }
            } finally {
                processes.ended(pipeline);
            }
        } catch (CharacterCodingException e) {
            throw CommandFailure.refused(task + " printed text that is not UTF-8");
        } catch (IOException e) {
            throw CommandFailure.refused("cannot run " + program.getFirst() + ": " + e.getMessage());
        }
    }

    private static void addWrite(Task task, String line) {
        if (line.isBlank()) {
            return;
        }
        CallText call;
        try {
            call = CallText.parse(line);
        } catch (IllegalArgumentException e) {
            String shown = line.length() > SHOWN_CHARS ? line.substring(0, SHOWN_CHARS) + "..." : line;
            throw CommandFailure.refused(
                    InspectionOptions.columns(task + " printed '" + shown + "': " + e.getMessage()));
        }
        task.call(call.type(), call.name(), call.method(), call.arguments().toArray());
    }
}
