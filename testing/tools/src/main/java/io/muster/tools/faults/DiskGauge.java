package io.muster.tools.faults;

import io.muster.node.env.NodeSettings;
import io.muster.node.status.NodeStatus;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Keeps looking at how much the nodes of a rig hold, and remembers the most that any one did. */
final class DiskGauge implements AutoCloseable {
    private static final Duration EVERY = Duration.ofMillis(500);
    private static final Peaks NOTHING = new Peaks(0, 0, 0, 0);

    record Peaks(long folderMib, long logMib, long logLimitMib, long dataMib) {
        Peaks with(Peaks other) {
            return new Peaks(
                    Math.max(folderMib, other.folderMib),
                    Math.max(logMib, other.logMib),
                    Math.max(logLimitMib, other.logLimitMib),
                    Math.max(dataMib, other.dataMib));
        }
    }

    private final Rig rig;
    private volatile boolean closed;
    private Peaks peaks = NOTHING;

    DiskGauge(Rig rig) {
        this.rig = rig;
        Thread.ofPlatform().daemon().start(this::watch);
    }

    /** Since they were last taken. */
    synchronized Peaks takePeaks() {
        Peaks taken = peaks;
        peaks = NOTHING;
        return taken;
    }

    private void watch() {
        long usualLimit =
                NodeSettings.defaults((long) rig.hardware().heapMib() << 20).snapshotAfterBytes();
        while (!closed) {
            for (NodeMachine machine : rig.machines()) {
                long limit = Math.max(usualLimit, 2 * bytesOf(machine, "snapshot-"));
                note(new Peaks(bytesOf(machine, "") >> 20, 0, limit >> 20, 0));
            }
            for (NodeStatus node :
                    rig.view().map(view -> view.statuses().values()).orElse(List.of())) {
                note(new Peaks(0, node.logBytes() >> 20, 0, node.pressure().stateBytes() >> 20));
            }
            try {
                Thread.sleep(EVERY);
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private synchronized void note(Peaks seen) {
        peaks = peaks.with(seen);
    }

    /** A file that has gone meanwhile counts as empty. */
    private static long bytesOf(NodeMachine machine, String prefix) {
        File[] files = machine.process().data().toFile().listFiles((_, name) -> name.startsWith(prefix));
        return Stream.of(Objects.requireNonNullElse(files, new File[0]))
                .mapToLong(File::length)
                .sum();
    }

    @Override
    public void close() {
        closed = true;
    }
}
