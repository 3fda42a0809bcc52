package io.muster.storage.compat;

import io.muster.protocol.ByteReader;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.FrameScanner;
import io.muster.storage.disk.LastFrame;
import java.io.IOException;
import java.util.ArrayList;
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
     * @param end names a trial of an earlier release's log: every start of a release begins a segment, and so changes its salt
     */
    public record LogEnd(long segment, int format, boolean isOfEarlierRelease, boolean isNewest, FilePosition end) {}

    public @Nullable Verdict verdict() throws IOException {
        TrialFiles unfinished = commitCutShort();
        return read(unfinished == null ? VERDICT : unfinished.written() + VERDICT);
    }

    @Nullable
    TrialFiles commitCutShort() throws IOException {
        List<TrialFiles> all =
                new ArrayList<>(TrialFiles.ofEarlierReleases(folder).values());
        all.add(new TrialFiles(folder));
        for (TrialFiles files : all.reversed()) {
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
            try (var file = LastFrame.openSegment(folder, name)) {
                FrameScanner frames = FrameScanner.open(file, name);
                if (frames != null) {
                    boolean isOld = frames.isOfEarlierRelease();
                    return new LogEnd(
                            FileNames.segmentNumber(name),
                            frames.version(),
                            isOld,
                            name.equals(segments.getLast()),
                            isOld ? frames.skipToEnd() : FilePosition.NOWHERE);
                }
            }
        }
        return null;
    }

    /**
     * The trial of this log, or 0. A log that has become shorter since is still the same: the trial has a copy of its last frame,
     * and finds any greater loss as damage, which a fresh trial would not.
     */
    static long trialOf(LogEnd log, TrialFiles files) throws IOException {
        return files.after(files.marker() + hex(log.end.salt()) + "-").stream()
                .filter(rest -> rest.matches("[0-9]{1,18}-[0-9a-f]{16}"))
                .map(rest -> rest.split("-", 2))
                .filter(endAndId -> log.end.offset() <= Long.parseLong(endAndId[0]))
                .map(endAndId -> HexFormat.fromHexDigitsToLong(endAndId[1]))
                .findFirst()
                .orElse(0L);
    }

    static String markerOf(LogEnd log, long trial) {
        return hex(log.end.salt()) + "-" + log.end.offset() + "-" + hex(trial);
    }

    private static String hex(long number) {
        return HexFormat.of().toHexDigits(number);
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
