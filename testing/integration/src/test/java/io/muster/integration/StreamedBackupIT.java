package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Backups through pipes. */
@Timeout(180)
class StreamedBackupIT extends LocalClusterFixture {
    private final byte[] noise = new byte[3 << 20];
    private LocalCluster old;
    private Path temporary;

    @BeforeEach
    void fillACluster() throws Exception {
        new SplittableRandom().nextBytes(noise);
        temporary = Files.createDirectory(scratch.resolve("temporary"));
        old = start(1);
        try (Muster muster = old.client().connect()) {
            muster.value("noise").set(noise);
        }
    }

    /** All that the script prints. Each %s in it stands for the command on one of the clusters. */
    private String bash(String script, LocalCluster... clusters) throws Exception {
        Object[] commands = new Object[clusters.length];
        for (int i = 0; i < clusters.length; i++) {
            commands[i] = Manual.muster(clusters[i].node(0).address());
        }
        String start = "set -o pipefail; cd '%s'; export TMPDIR='%s'; ".formatted(scratch, temporary);
        return Manual.run("bash", "-c", start + script.formatted(commands));
    }

    private void assertRestored(LocalCluster cluster) {
        try (Muster muster = cluster.client().connect()) {
            assertThat((byte[]) muster.value("noise").get()).isEqualTo(noise);
        }
        assertThat(temporary).isEmptyDirectory();
        assertThat(scratch.resolve("-")).doesNotExist();
    }

    @Test
    void onlyAWholeStreamIsTakenForABackup() throws Exception {
        assertThat(bash("%s backup - | gzip >nightly.gz", old)).contains("Backed up", "to standard output");
        assertThat(bash("%s backup - | head -c 100 >/dev/null; echo status $?", old))
                .contains("did not take the whole backup", "status 1")
                .doesNotContain("Backed up");
        assertThat(bash("TMPDIR=missing %s backup - >nothing; echo status $?", old))
                .contains("missing", "status 1");
        assertThat(scratch.resolve("nothing")).isEmptyFile();
        assertThat(bash("%s backup 'night - 1' 2>/dev/null", old)).contains("Backed up");
        shell.run("backup s3://bucket/nightly").fails(1, "is a URL", "pipe");

        try (LocalCluster fresh = LocalCluster.create(scratch.resolve("fresh"), 1)) {
            for (int lost : new int[] {1, 12, 1 << 20}) {
                assertThat(bash("zcat nightly.gz | head -c -" + lost + " | %s restore -; echo status $?", fresh))
                        .contains("standard input is damaged: it is cut short", "status 1");
            }
            assertThat(bash("%s restore - <nothing; echo status $?", fresh))
                    .contains("standard input is not a Muster backup", "status 1");
            assertThat(bash("zcat nightly.gz | %s restore -", fresh)).startsWith("Restored");
            assertRestored(fresh);
        }
    }

    @Test
    void aSalvageStreamsToo() throws Exception {
        old.stop();
        try (LocalCluster fresh = LocalCluster.create(scratch.resolve("fresh"), 1)) {
            assertThat(bash("%s salvage - '" + old.node(0).data() + "' | %s restore -", old, fresh))
                    .contains("Salvaged", "Restored");
            assertRestored(fresh);
        }
    }

    @Test
    void whatTheJvmPrintsStaysOutOfTheStream() throws Exception {
        String noisily = "MUSTER_JAVA_OPTS=-Xlog:gc JAVA_TOOL_OPTIONS=-XX:+PrintCommandLineFlags MUSTER_CLUSTER="
                + old.node(0).address() + " " + Manual.LAUNCHER;
        assertThat(bash(noisily + " backup - | cat >backup")).contains("[gc]", "Backed up");
        old.stop();
        assertThat(bash(noisily + " salvage - '" + old.node(0).data() + "' >salvage"))
                .contains("[gc]", "Salvaged");

        for (String file : List.of("backup", "salvage")) {
            try (LocalCluster fresh = LocalCluster.create(scratch.resolve("from-" + file), 1)) {
                assertThat(bash("%s restore " + file, fresh)).startsWith("Restored");
                assertRestored(fresh);
            }
        }
    }

    @Test
    void aPipeWithANameIsReadOnce() throws Exception {
        bash("%s backup nightly", old);
        try (LocalCluster fresh = LocalCluster.create(scratch.resolve("fresh"), 1)) {
            assertThat(bash("%s restore <(cat nightly)", fresh)).startsWith("Restored");
            assertRestored(fresh);
        }
    }
}
