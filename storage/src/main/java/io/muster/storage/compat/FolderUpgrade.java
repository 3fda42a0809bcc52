package io.muster.storage.compat;

import static java.util.Objects.requireNonNull;

import io.muster.protocol.Payload;
import io.muster.protocol.Versions;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.DiskFullException;
import io.muster.storage.disk.FrameWriter;
import io.muster.storage.disk.Framing;
import io.muster.storage.disk.UnusableFolderException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens a folder for its store, on {@link FolderTrial} if it has one of the formats 1 to 5. Later ones are opened in place. */
public final class FolderUpgrade implements FolderTrial {
    private final Disk folder;
    private final Consumer<IOException> onFailure;
    private @Nullable TrialDisk overlay;
    private long trial;
    private int format;
    private long lastOldSegment;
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
        UpgradeTraces traces = new UpgradeTraces(folder);
        TrialFiles unfinished = traces.commitCutShort();
        if (unfinished != null) {
            unfinished.finishCommit();
        }
        UpgradeTraces.LogEnd log = traces.logEnd();
        UpgradeTraces.Verdict saved = traces.verdict();
        // Damage may have taken this release's only segment, and left the earlier one's.
        if (log != null
                && log.isOfEarlierRelease()
                && (log.isNewest() || saved == null || saved.isOfEarlierRelease())) {
            requireNoEarlierTrial(log);
            format = log.format();
            lastOldSegment = log.segment();
            trial = UpgradeTraces.trialOf(log, files);
            if (trial == 0) {
                trial = Framing.randomNonZero(random);
                files.begin(UpgradeTraces.markerOf(log, trial));
            }
            overlay = new TrialDisk(folder);
            return;
        }
        List<TrialFiles> withOwnNames = new ArrayList<>(
                TrialFiles.ofEarlierReleases(folder).tailMap(Versions.VERSION_6).values());
        withOwnNames.add(files);
        for (TrialFiles left : withOwnNames.reversed()) {
            if (!left.after(left.prefix()).isEmpty()) {
                left.finishCommit();
            }
        }
        verdict = saved == null ? null : saved.bytes();
    }

    /** Another node may have committed it, and would take this folder without it for an old copy. */
    private void requireNoEarlierTrial(UpgradeTraces.LogEnd log) throws IOException {
        for (var earlier : TrialFiles.ofEarlierReleases(folder).entrySet()) {
            if (UpgradeTraces.trialOf(log, earlier.getValue()) != 0) {
                String release = Versions.releaseOf(earlier.getKey());
                throw new UnusableFolderException(
                        "its upgrade to release " + release + " is unfinished. Finish that with " + release
                                + " on all nodes first. If no"
                                + " node's folder has a file whose name ends in upgrade-verdict, you may instead delete the trial-* files in all of them");
            }
        }
    }

    /** What the store must use in place of the folder. */
    public Disk disk() {
        return overlay == null ? folder : overlay;
    }

    @Override
    public long id() {
        return trial;
    }

    @Override
    public long lastOldSegment() {
        return lastOldSegment;
    }

    @Override
    public String earlierRelease() {
        return Versions.releaseOf(format);
    }

    @Override
    public byte @Nullable [] verdict() {
        return verdict;
    }

    @Override
    public void commit(byte[] decided) {
        try {
            if (trySave(decided)) {
                requireNonNull(overlay).commit();
                verdict = decided;
                trial = 0;
            }
        } catch (IOException e) {
            onFailure.accept(e);
        }
    }

    /** Without room it leaves no file, since an operator would take that for a commit. */
    private boolean trySave(byte[] decided) throws IOException {
        try {
            disk().delete(UpgradeTraces.VERDICT); // An earlier upgrade's must stay as it is until the commit.
            try (var opened = disk().open(UpgradeTraces.VERDICT)) {
                FrameWriter file = FrameWriter.begin(opened, trial, Framing.VERSION);
                file.write(Payload.of(decided));
                file.sync();
            }
            return true;
        } catch (DiskFullException _) {
            folder.delete(new TrialFiles(folder).written() + UpgradeTraces.VERDICT);
            return false;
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
}
