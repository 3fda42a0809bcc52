package io.muster.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the shipped unit's commands in its own environment. Only its two folders are turned to this test's. */
@Timeout(180)
class BackupTimerIT extends LocalClusterFixture {
    private static final String SHELL = "=/bin/sh -c '";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itKeepsItsClustersSevenNewestBackupsAndAllOfAnothers(boolean isSecured) throws Exception {
        new Shell(scratch)
                .run(
                        "local start --nodes 1" + (isSecured ? " --secure" : ""),
                        "--port",
                        SparePorts.reserve(),
                        "--dir",
                        folder)
                .succeeds();
        LocalCluster cluster = LocalCluster.open(folder);
        Path etc = Files.createDirectory(scratch.resolve("etc"));
        if (isSecured) {
            Files.createSymbolicLink(etc.resolve("node"), cluster.credentials().node());
        }
        Path kept = Files.createDirectory(scratch.resolve("kept"));
        String[] variables = {
            "STATE_DIRECTORY=" + kept, "MUSTER_CLUSTER=" + cluster.node(0).address()
        };

        runUnit(etc, variables);

        Path taken = kept.resolve(kept.toFile().list()[0]);
        String own = Files.readString(taken, ISO_8859_1);
        Files.delete(taken);
        List<String> expected = new ArrayList<>();
        for (int day = 11; day <= 19; day++) {
            leave(kept.resolve("2020-02-" + day + ".backup"), own, day); // Copied back, the newest first.
            leave(
                    kept.resolve("2020-01-" + day + ".backup"),
                    own.substring(0, 20) + "lost-" + own.substring(20),
                    60 - day);
            expected.add("2020-01-" + day + ".backup");
            if (day >= 14) {
                expected.add("2020-02-" + day + ".backup");
            }
        }
        leave(kept.resolve("killed.backup.123.partial"), "", 2);
        leave(kept.resolve("running.backup.124.partial"), "", 0);
        leave(kept.resolve("before-the-upgrade.backup"), own, 90);
        expected.addAll(List.of("running.backup.124.partial", "before-the-upgrade.backup"));

        runUnit(etc, variables);

        assertThat(kept.toFile().list()).hasSize(expected.size() + 1).containsAll(expected);
    }

    private static void leave(Path file, String content, int daysAgo) throws Exception {
        Files.writeString(file, content, ISO_8859_1);
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofDays(daysAgo))));
    }

    private static void runUnit(Path etc, String... variables) throws Exception {
        List<String> environment = new ArrayList<>(List.of("env", "-i", "PATH=/usr/bin:/bin"));
        environment.addAll(List.of(variables));
        for (String written : Files.readAllLines(Path.of("../../distribution/src/muster-backup.service"))) {
            String line = written.replace("/etc/muster", etc.toString()).replace("%%", "%");
            if (line.startsWith("Environment=")) {
                environment.add(line.substring("Environment=".length()));
            } else if (line.contains(SHELL)) {
                String script = line.substring(line.indexOf(SHELL) + SHELL.length(), line.length() - 1);
                List<String> command = new ArrayList<>(environment);
                command.addAll(List.of("/bin/sh", "-c", script.replace("/opt/muster/bin/muster", Manual.LAUNCHER)));
                Manual.run(command.toArray(String[]::new));
            }
        }
    }
}
