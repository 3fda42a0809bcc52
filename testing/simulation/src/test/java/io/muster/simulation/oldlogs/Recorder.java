package io.muster.simulation.oldlogs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a recording for {@link OldLogsTest}. Its arguments are the file to write, the number of random logs, the seeds
 * for the release's simulator with commas between them, and built checkouts: any earlier releases, then the one to record.
 */
final class Recorder {
    private static final int RANDOM_ENTRIES = 2500;
    private static final int EXTREME_LOGS = 8;

    private Recorder() {}

    public static void main(String[] arguments) throws IOException {
        List<Release> releases = new ArrayList<>();
        for (String checkout : List.of(arguments).subList(3, arguments.length)) {
            releases.add(Release.builtIn(Path.of(checkout)));
        }
        Release release = releases.removeLast();
        List<History> histories = new ArrayList<>();
        for (int seed = 1; seed <= Integer.parseInt(arguments[1]); seed++) {
            histories.addAll(RandomLogs.record(release, seed, RANDOM_ENTRIES));
            if (release.format >= 4) {
                histories.addAll(RandomLogs.recordWaitsAndReruns(release, seed, RANDOM_ENTRIES * 2));
            }
            for (Release earlier : releases) {
                histories.add(RandomLogs.recordUpgrade(earlier, release, -seed, RANDOM_ENTRIES / 4));
            }
        }
        for (int seed = 1; release.format >= 5 && seed <= EXTREME_LOGS; seed++) {
            histories.add(ExtremeLogs.record(release, seed));
        }
        for (String seed : arguments[2].split(",", -1)) {
            histories.add(SimulatedLogs.record(release, Long.parseLong(seed)));
        }
        History.write(histories, Path.of(arguments[0]));
    }
}
