package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.common.ThisProgram;
import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands as scripts run them: under cron, with any word for an argument, and trusting the exit status. */
@Timeout(180)
class ShellScriptsIT {
    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Shell shell;
    private static Muster muster;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.create(scratch.resolve("cluster"), 1);
        shell = new Shell(scratch).with("MUSTER_CLUSTER", cluster.node(0).address());
        muster = cluster.client().connect();
    }

    @AfterAll
    static void stop() throws IOException {
        muster.close();
        cluster.delete();
    }

    /** The script has the launcher as {@code muster}. It is a file, so that this JVM's own locale does not matter. */
    private static String underCron(String script) throws Exception {
        String launcher = "muster() { '%s' '%s' \"$@\"; }\n"
                .formatted(Path.of("../../scripts/launch").toAbsolutePath(), ThisProgram.JAR.getParent());
        return Manual.run(
                "env",
                "-i",
                "PATH=/usr/bin:/bin",
                "JAVA_HOME=" + System.getProperty("java.home"),
                "MUSTER_CLUSTER=" + cluster.node(0).address(),
                "sh",
                Files.writeString(Files.createTempFile(scratch, "script", ""), launcher + script)
                        .toString());
    }

    @Test
    void textBeyondAsciiNeedsNoLocale() throws Exception {
        assertThat(underCron("""
                        muster call --client 北京-1 --seq 1 counter indices get-and-add 1
                        muster call --client 上海-1 --seq 1 counter indices get-and-add 1
                        muster tasks visits --count 1 -- sh -c 'echo map cities set "$0" "${LC_ALL:-unset}"' Genève
                        muster call map cities all
                        """).lines()).containsExactly("0", "1", "{\"Genève\":\"unset\"}");
    }

    @Test
    void anArgumentThatIsNotUtf8IsRefused() throws Exception {
        assertThat(underCron("muster call map latin set \"$(printf 'B\\344r')\" 1; echo $?"))
                .contains("could not be read as UTF-8")
                .endsWith("2");
        assertThat(muster.read("map", "latin", "size")).isEqualTo(0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-hQ3xk9", "-VZt0_w", "-h"})
    void aWordThatBeginsLikeAnOptionIsStored(String word) throws Exception {
        shell.run("call value word set", word).succeeds();
        assertThat(muster.read("value", "word", "get")).isEqualTo(word);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"call queue words put --help", "call queue words put --version", "namespace create -hQ3xk9"})
    void aCommandThatDidNothingDoesNotSucceed(String line) throws Exception {
        assertThat(shell.run(line).status()).isEqualTo(2);
    }

    @Test
    void anItemOrALeaseThatCannotBePrintedIsGivenBack() throws Exception {
        muster.call("queue", "items", "put", "tree-7");
        for (String method : List.of("take", "receive 600000")) {
            assertThat(underCron("muster call queue items " + method + " >/dev/full; echo $?"))
                    .contains("given back")
                    .endsWith("1");
            assertThat(muster.queue("items").peek()).isEqualTo("tree-7");
        }
    }

    @Test
    void anyOtherResultThatCannotBePrintedGoesToStderr() throws Exception {
        muster.call("map", "kept", "put", "k", "tree-7");
        assertThat(underCron("muster call map kept remove k >/dev/full; echo $?"))
                .contains("tree-7")
                .endsWith("3");
    }

    @Test
    void aLeaseOutlastsTheCommandThatGotIt() throws Exception {
        muster.call("semaphore", "gpu", "init", 1);
        String release = "muster call semaphore gpu release $lease; ";
        assertThat(underCron("lease=$(muster call semaphore gpu acquire 1 600000); " + release + release + "echo $?"))
                .containsSubsequence("true", "(lease lost)")
                .endsWith("1");
    }

    @Test
    void aWaitLimitDoesNotStretchTheTimeout() throws Exception {
        shell.run("call latch never await --timeout 3s --wait-limit 60s").fails(3, "unknown");
    }

    @Test
    void aDeployedWaitHasNoTimeout() throws Exception {
        shell.run("deploy", UserJars.ledger(scratch, "ledger", "return total += amount;"))
                .succeeds();
        try (Shell.Started waiter = shell.start("call ledger book awaitTotal 1")) {
            while (!shell.run("barriers").succeeds().contains("book")
                    && waiter.process().isAlive()) {
                Thread.sleep(100);
            }
            Thread.sleep(6000);
            muster.call("ledger", "book", "add", 1);
            assertThat(waiter.finish().succeeds()).isEqualTo("1");
        }
    }

    @Test
    void aBackupToALinkReplacesTheFileBehindIt() throws Exception {
        Path file = Files.createDirectory(scratch.resolve("volume")).resolve("nightly");
        Path link = Files.createSymbolicLink(scratch.resolve("nightly"), file);
        assertThat(shell.run("backup", link).err()).contains("which does not exist");
        Files.writeString(file, "old");
        shell.run("backup", link).succeeds();
        assertThat(link).isSymbolicLink();
        assertThat(Files.size(file)).isGreaterThan("old".length());
    }

    @Test
    void aLatePartOfAForestDoesNotBeginItsRunAgain() throws Exception {
        muster.namespaces().drop(muster.namespaces().create("night"));
        shell.run("forest --workers 2 --trees 1 --depth 1 --namespace night --part 1/2")
                .fails(1, "has been dropped");
        assertThat(muster.namespaces().find("night")).isEmpty();
    }
}
