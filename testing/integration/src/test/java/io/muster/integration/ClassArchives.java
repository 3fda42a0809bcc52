package io.muster.integration;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.muster.cli.common.ThisProgram;
import io.muster.cli.local.JvmFlags;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Loading classes is half of what a test's many short-lived JVMs do. So once for each build, a node and a command leave
 * theirs in archives for the rest. JUnit finds this by itself.
 */
public final class ClassArchives implements BeforeAllCallback {
    static final Path COMMANDS = ThisProgram.JAR.resolveSibling("commands.jsa");
    private static final Path NODES = JvmFlags.CLASS_ARCHIVE;

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
        writeOnce();
    }

    /** Test classes may run side by side, in threads or in processes. */
    private static synchronized void writeOnce() throws Exception {
        try (FileChannel lock = FileChannel.open(NODES.resolveSibling("archives.lock"), CREATE, WRITE)) {
            lock.lock();
            if (!PathUtils.isNewer(NODES, ThisProgram.JAR)) {
                write();
            }
        }
    }

    private static void write() throws Exception {
        Files.deleteIfExists(COMMANDS);
        Files.deleteIfExists(NODES);
        Path scratch = Files.createTempDirectory("muster-archives");
        Path folder = scratch.resolve("cluster");
        int port = SparePorts.reserve();
        try {
            new Shell(scratch)
                    .with("MUSTER_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:ArchiveClassesAtExit=../nodes.jsa")
                    .run("local start --nodes 1 --port", port, "--dir", folder)
                    .succeeds();
            List<String> command = new ArrayList<>(Shell.muster("-XX:ArchiveClassesAtExit=" + COMMANDS));
            command.addAll(List.of("call", "counter", "c", "add", "1", "--json", "--cluster", "127.0.0.1:" + port));
            Manual.run(command.toArray(String[]::new));
            LocalCluster.open(folder).stop();
            Files.move(folder.resolve("nodes.jsa"), NODES);
        } finally {
            Leftovers.clear(scratch);
            PathUtils.deleteDirectory(scratch);
        }
    }
}
