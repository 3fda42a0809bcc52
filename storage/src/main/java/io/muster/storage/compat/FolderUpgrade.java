package io.muster.storage.compat;

import static java.util.Objects.requireNonNull;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.FrameScanner;
import io.muster.storage.disk.FrameWriter;
import io.muster.storage.disk.Framing;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens a folder for its store, on {@link FolderTrial} if it is an earlier release's. */
public final class FolderUpgrade implements FolderTrial {
    private static final String VERDICT = "upgrade-verdict";
    private static final HexFormat HEX = HexFormat.of();

    private final Disk folder;
    private final Consumer<IOException> onFailure;
    private @Nullable TrialDisk overlay;
    private long trial;
    private int format;
    private byte @Nullable [] verdict;

    /**
     * Begins or resumes a trial if the folder is an earlier release's, and finishes a commit that was cut short.
     *
     * @param onFailure stops the node, if the disk fails later
     */
    public FolderUpgrade(Disk folder, RandomGenerator random, Consumer<IOException> onFailure) throws IOException {
        this.folder = folder;
        this.onFailure = onFailure;
        TrialFiles files = new TrialFiles(folder);
        FilePosition oldEnd = endOfEarlierLog();
        if (oldEnd != null) {
            trial = resumeOrBegin(files, oldEnd, random);
            overlay = new TrialDisk(folder);
            return;
        }
        if (!files.after(TrialFiles.PREFIX).isEmpty()) {
            files.finishCommit();
        }
        verdict = readVerdict();
    }

    /** Every start of a release begins a segment, so a trial that names another end is from before such a start. */
    private static long resumeOrBegin(TrialFiles files, FilePosition oldEnd, RandomGenerator random)
            throws IOException {
        String ofThisLog = HEX.toHexDigits(oldEnd.salt()) + "-" + oldEnd.offset() + "-";
        for (String id : files.after(TrialFiles.MARKER + ofThisLog)) {
            if (id.matches("[0-9a-f]{16}")) {
                return HexFormat.fromHexDigitsToLong(id);
            }
        }
        long id = Framing.randomNonZero(random);
        files.begin(ofThisLog + HEX.toHexDigits(id));
        return id;
    }

    /** What the store must use in place of the folder. */
    public Disk disk() {
        return overlay == null ? folder : overlay;
    }

    @Override
    public long id() {
        return trial;
    }

    /** Each release so far has had a format of its own. */
    @Override
    public String earlierRelease() {
        return "0." + format + ".0";
    }

    @Override
    public byte @Nullable [] verdict() {
        return verdict;
    }

    @Override
    public void commit(byte[] decided) {
        try {

            try (var file = FrameWriter.begin(disk().open(VERDICT), trial)) {
                file.write(Payload.of(decided));
                file.sync();
            }
            requireNonNull(overlay).commit();
            verdict = decided;
            trial = 0;
        } catch (IOException e) {
            onFailure.accept(e);
        }
    }

    /** Ends the trial, if there is one, of a folder that was no member's under the earlier release, and so is in no verdict. */
    public void commitWithoutVerdict() throws IOException {
        if (isOn()) {
            requireNonNull(overlay).commit();
            trial = 0;
        }
    }

    @Override
    public void abandon() {
        try {
            new TrialFiles(folder).abandon();
        } catch (IOException e) {
            onFailure.accept(e);
        }
    }

    /** Null unless the newest segment that can be read is of an earlier format. */
    private @Nullable FilePosition endOfEarlierLog() throws IOException {
        List<String> segments =
                folder.list().stream().filter(FileNames::isSegment).toList();
        for (String name : segments.reversed()) {
            try (var file = folder.open(name)) {
                FrameScanner frames = FrameScanner.open(file, name);
                if (frames != null) {
                    format = frames.version();
                    return frames.isOfEarlierRelease() ? frames.skipToEnd() : null;
                }
            }
        }
        return null;
    }

    private byte @Nullable [] readVerdict() throws IOException {
        if (!folder.list().contains(VERDICT)) {
            return null;
        }
        try (var file = folder.open(VERDICT)) {
            FrameScanner frames = FrameScanner.open(file, VERDICT);
            ByteReader frame = frames == null ? null : frames.next();
            return frame == null ? null : frame.raw(frame.remaining());
        }
    }
}
