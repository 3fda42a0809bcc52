package io.muster.storage.compat;

import io.muster.protocol.ByteReader;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.FrameScanner;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what a folder shows of its upgrades, and changes nothing. */
public record UpgradeTraces(Disk folder) {
    static final String VERDICT = "upgrade-verdict";

    /** The verdict that committed the folder to a format. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Verdict(int format, boolean isOfEarlierRelease, byte[] bytes) {}

    /**
     * The newest segment that can be read.
     *
     * @param isNewest false if a later one is damaged
     * @param end begins the name of a trial of this very log: every start of a release begins a segment, and so changes it
     */
    public record LogEnd(long segment, int format, boolean isOfEarlierRelease, boolean isNewest, String end) {}

    public @Nullable Verdict verdict() throws IOException {
        TrialFiles unfinished = commitCutShort();
        return read(unfinished == null ? VERDICT : unfinished.written() + VERDICT);
    }

    @Nullable
    TrialFiles commitCutShort() throws IOException {
        for (TrialFiles files : List.of(new TrialFiles(folder), TrialFiles.ofFormat5(folder))) {
            Verdict unmoved = read(files.written() + VERDICT);
            LogEnd log = unmoved == null ? null : logEnd();
            if (unmoved != null && log != null && log.format == unmoved.format) {
                return files;
            }
        }
        return null;
    }

    public @Nullable LogEnd logEnd() throws IOException {
        List<String> segments =
                folder.list().stream().filter(FileNames::isSegment).toList();
        for (String name : segments.reversed()) {
            try (var file = folder.open(name)) {
                FrameScanner frames = FrameScanner.open(file, name);
                if (frames != null) {
                    boolean isOld = frames.isOfEarlierRelease();
                    return new LogEnd(
                            FileNames.segmentNumber(name),
                            frames.version(),
                            isOld,
                            name.equals(segments.getLast()),
                            isOld ? nameOf(frames.skipToEnd()) : "");
                }
            }
        }
        return null;
    }

    /** The trial of a log that ends like this, or 0. */
    static long trialOf(LogEnd log, TrialFiles files) throws IOException {
        return files.after(files.marker() + log.end).stream()
                .filter(id -> id.matches("[0-9a-f]{16}"))
                .map(HexFormat::fromHexDigitsToLong)
                .findFirst()
                .orElse(0L);
    }

    private static String nameOf(FilePosition end) {
        return HexFormat.of().toHexDigits(end.salt()) + "-" + end.offset() + "-";
    }

    private @Nullable Verdict read(String name) throws IOException {
        if (!folder.list().contains(name)) {
            return null;
        }
        try (var file = folder.open(name)) {
            FrameScanner frames = FrameScanner.open(file, name);
            ByteReader frame = frames == null ? null : frames.next();
            return frames == null || frame == null
                    ? null
                    : new Verdict(frames.version(), frames.isOfEarlierRelease(), frame.raw(frame.remaining()));
        }
    }
}
