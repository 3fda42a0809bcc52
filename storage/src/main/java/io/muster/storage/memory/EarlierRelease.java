package io.muster.storage.memory;

import io.muster.protocol.ByteWriter;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FrameScanner;
import io.muster.storage.disk.FrameWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Stands in for release 0.4.0 in simulations. Its files differ from this release's only in the format that they name. */
public final class EarlierRelease {
    private static final int FORMAT = 4;

    private EarlierRelease() {}

    /** Makes a stopped store's folder look as if that release had written it. */
    public static void leave(Disk folder) {
        try {
            for (String name : segmentsIn(folder)) {
                try (var file = folder.open(name)) {
                    FrameScanner frames = FrameScanner.open(file, name);
                    if (frames != null) {
                        ByteWriter preamble =
                                FrameWriter.preamble(FORMAT, frames.end().salt());
                        file.write(0, preamble.array(), preamble.size());
                        file.sync();
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static boolean startsOn(Disk folder) {
        try {
            for (String name : segmentsIn(folder)) {
                try (var file = folder.open(name)) {
                    FrameScanner frames = FrameScanner.open(file, name);
                    if (frames != null && frames.version() > FORMAT) {
                        return false;
                    }
                }
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> segmentsIn(Disk folder) throws IOException {
        return folder.list().stream().filter(FileNames::isSegment).toList();
    }
}
