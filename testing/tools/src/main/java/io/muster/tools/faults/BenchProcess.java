package io.muster.tools.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.tools.faults.Releases.Release;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A run of {@code muster bench} on a rig, followed by what it prints. */
final class BenchProcess implements AutoCloseable {
    private static final Pattern ROUND = Pattern.compile("round \\d+: (\\d+) ms");
    private static final Pattern FAILED = Pattern.compile("failed +(\\d+)");
    private static final Pattern SECOND = Pattern.compile("(warm-up|second) \\d+: .*");

    /** One failed call ends a workload of rounds, so the failures are known as soon as there are any. */
    record Progress(int rounds, long medianRoundMillis, long longestRoundMillis, long failed) {}

    private final Rig rig;
    private final Process process;
    private final Thread reader;
    private final List<Long> roundMillis = new ArrayList<>();
    private final List<String> remarks = new ArrayList<>();
    private boolean measuring;
    private long failed;

    BenchProcess(Rig rig, Release release, List<String> jvmFlags, List<String> arguments) throws IOException {
        this.rig = rig;
        List<String> all = new ArrayList<>(List.of("bench"));
        all.addAll(arguments);
        all.addAll(List.of("--progress", "--warmup=1", "--until-eof"));
        process = rig.begin(release, jvmFlags, all.toArray(String[]::new));
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        reader = Thread.ofPlatform().daemon().start(this::read);
    }

    boolean isRunning() {
        return process.isAlive();
    }

    synchronized boolean isMeasuring() {
        return measuring;
    }

    /** Since it was last taken. */
    synchronized Progress takeProgress() {
        List<Long> sorted = roundMillis.stream().sorted().toList();
        roundMillis.clear();
        return sorted.isEmpty()
                ? new Progress(0, 0, 0, failed)
                : new Progress(sorted.size(), sorted.get(sorted.size() / 2), sorted.getLast(), failed);
    }

    /** Ends the run, and waits for it to check its totals. Returns all that it said, unless it passed. */
    List<String> finish() throws IOException, InterruptedException {
        process.getOutputStream().close();
        int status = process.waitFor();
        reader.join();
        return status == 0
                ? List.of()
                : List.of("bench exited with status " + status + ":\n" + String.join("\n", remarks));
    }

    private void read() {
        try (BufferedReader lines = process.inputReader(UTF_8)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                rig.log("bench: " + line);
                onLine(line);
            }
        } catch (IOException e) {
            onLine(e.toString());
        }
    }

    private synchronized void onLine(String line) {
        Matcher round = ROUND.matcher(line);
        Matcher failures = FAILED.matcher(line);
        measuring |= line.equals("measuring");
        if (round.matches()) {
            roundMillis.add(Long.parseLong(round.group(1)));
        } else if (failures.matches()) {
            failed = Long.parseLong(failures.group(1));
        } else if (!SECOND.matcher(line).matches()) {
            remarks.add(line);
        }
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
