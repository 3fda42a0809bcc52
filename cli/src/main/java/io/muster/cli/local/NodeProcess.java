package io.muster.cli.local;

import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.ThisProgram;
import io.muster.server.net.Address;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One node of a local cluster: its folder, its address, and its process if it has one. */
public final class NodeProcess {
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration START_LIMIT = Duration.ofMinutes(5);
    private static final Duration EXIT_LIMIT = Duration.ofSeconds(30);

    private final int index;
    private final Path folder;
    private final Address address;

    public NodeProcess(int index, Path clusterFolder, Address address) {
        this.index = index;
        folder = clusterFolder.resolve("node-" + index);
        this.address = address;
    }

    public int index() {
        return index;
    }

    public String address() {
        return address.toString();
    }

    public Path data() {
        return folder.resolve("data");
    }

    public Path log() {
        return folder.resolve("log");
    }

    /** The node's process. A pid that has since gone to another process does not count. */
    public Optional<ProcessHandle> process() {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
                    .filter(this::isThisNode);
        } catch (NoSuchFileException | NumberFormatException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean isRunning() {
        return process().isPresent();
    }

    /** Throws if the node is down. */
    public long pid() {
        return process()
                .orElseThrow(() -> CommandFailure.refused("node " + index + " is not running"))
                .pid();
    }

    /** Sends SIGKILL, and waits until the process has gone. */
    public void kill() {
        process().ifPresent(process -> {
            process.destroyForcibly();
            awaitExit(process);
        });
    }

    /** Sends SIGTERM, so that the node hands over its primaries, and waits until the process has gone. */
    public void stop() {
        process().ifPresent(process -> {
            process.destroy();
            awaitExit(process);
        });
    }

    void awaitExit(ProcessHandle process) {
        // A process that nobody has reaped yet counts as alive, but has lost its command line and then its sockets.
        if (!Polling.await(EXIT_LIMIT, POLL, () -> !process.isAlive() || (!isThisNode(process) && !isListening()))) {
            if (!isThisNode(process)) {
                return;
            }
            process.destroyForcibly();
            process.onExit().join();
        }
    }

    void checkPortFree() {
        try {
            address.checkFree();
        } catch (IOException e) {
            throw CommandFailure.refused("node " + index + " cannot listen on " + address + ": " + e.getMessage());
        }
    }

    /** Starts the node outside any {@link LocalCluster}, with flags of the caller's, and returns once it listens. */
    public void start(List<String> jvmFlags, List<String> nodeFlags) throws IOException {
        awaitListening(launch(List.of(), jvmFlags, nodeFlags, true));
    }

    Process launch(ClusterLayout layout, List<String> join, List<String> jvmFlags, boolean inheritsSettings)
            throws IOException {
        List<String> flags = new ArrayList<>(List.of("--cluster-id=" + layout.clusterId()));
        // A snapshot of the disk would hold the layout too, and any nodes that were added since.
        flags.add(join.isEmpty() ? "--stays-alone" : "--join=" + String.join(",", join));
        flags.addAll(layout.nodeFlags());
        List<String> cpus = layout.cpus();
        List<String> pinning = cpus.isEmpty() ? List.of() : List.of("taskset", "-c", cpus.get(index % cpus.size()));
        return launch(
                pinning,
                JvmFlags.forOneOf(layout.nodes(), layout.sizeWhenMade(index), !cpus.isEmpty(), jvmFlags),
                flags,
                inheritsSettings);
    }

    private Process launch(
            List<String> pinning, List<String> jvmFlags, List<String> nodeFlags, boolean inheritsSettings)
            throws IOException {
        Files.createDirectories(folder);
        List<String> command = new ArrayList<>();
        // In a session of its own, the node outlives the command's terminal and its Ctrl-C.
        Stream.of("/usr/bin/setsid", "/bin/setsid")
                .filter(path -> new File(path).canExecute())
                .limit(1)
                .forEach(command::add);
        command.addAll(pinning);
        command.add(ThisProgram.JAVA);
        command.addAll(jvmFlags);
        command.addAll(List.of(ThisProgram.MAIN_CLASS, "node", dataFlag(), "--listen=" + address));
        command.addAll(nodeFlags);
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log().toFile()));
        if (!inheritsSettings) {
            builder.environment().keySet().removeIf(name -> name.startsWith("MUSTER_"));
        }
        builder.environment().put("CLASSPATH", ThisProgram.JAR.toString());
        Process process = builder.start();
        process.getOutputStream().close();
        Files.writeString(pidFile(), process.pid() + "\n");
        return process;
    }

    /** A node that was drained out of the cluster exits with status 0, which is no failure. */
    void awaitListening(Process process) {
        if (!Polling.await(START_LIMIT, POLL, () -> !process.isAlive() || isListening())) {
            throw CommandFailure.noAnswer("node " + index + " is still not listening; see " + log());
        }
        if (!process.isAlive() && process.exitValue() != 0) {
            throw failure();
        }
    }

    /** Why the node has exited, by the last line of its log. */
    CommandFailure failure() {
        try (Stream<String> lines = Files.lines(log(), StandardCharsets.ISO_8859_1)) {
            String last = lines.reduce("", (_, next) -> next).replaceFirst("^muster: ", "");
            return CommandFailure.refused("node " + index + " did not start: " + last + " (see " + log() + ")");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isListening() {
        try (Socket _ = new Socket(address.host(), address.port())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean isThisNode(ProcessHandle process) {
        return process.info().commandLine().orElse("").contains(" node " + dataFlag() + " --listen=");
    }

    private String dataFlag() {
        return "--data=" + data();
    }

    private Path pidFile() {
        return folder.resolve("pid");
    }
}
