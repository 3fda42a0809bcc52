package io.muster.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A local cluster whose processes and folder go when it is closed, or when this process is told to end. */
public final class TemporaryCluster implements AutoCloseable {
    private @Nullable Path folder;

    /** Synchronized, so that Ctrl-C cannot clean up between the starts of two nodes. */
    public synchronized LocalCluster start(int nodes, List<String> jvmFlags) throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        folder = Files.createTempDirectory("muster-demo-");
        return LocalCluster.createTemporary(folder, nodes, jvmFlags);
    }

    @Override
    public synchronized void close() {
        if (folder == null) {
            return;
        }
        try {
            if (LocalCluster.existsIn(folder)) {
                LocalCluster.open(folder).delete();
            } else {
                folder.toFile().delete(); // Creation failed, and that is the error to report.
            }
            folder = null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
