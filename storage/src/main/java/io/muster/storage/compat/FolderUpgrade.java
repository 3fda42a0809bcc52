package io.muster.storage.compat;

import static java.util.Objects.requireNonNull;

import io.muster.protocol.Payload;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.DiskFullException;
import io.muster.storage.disk.FrameWriter;
import io.muster.storage.disk.Framing;
import io.muster.storage.disk.UnusableFolderException;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens a folder for its store, on {@link FolderTrial} if it is an earlier release's. */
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
            requireNoTrialOfFormat5(log);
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
        if (!files.after(files.prefix()).isEmpty()) {
            files.finishCommit();
        }
        verdict = saved == null ? null : saved.bytes();
    }

    /** Another node may have committed it, and would take this folder without it for an old copy. */
    private void requireNoTrialOfFormat5(UpgradeTraces.LogEnd log) throws IOException {
        if (UpgradeTraces.trialOf(log, TrialFiles.ofFormat5(folder)) != 0) {
            throw new UnusableFolderException(
                    "its upgrade to release 0.5.0 is unfinished. Finish that with 0.5.0 on all nodes first. If no"
                            + " node's folder has a file whose name ends in upgrade-verdict, you may instead delete the trial-* files in all of them");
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
                FrameWriter file = FrameWriter.begin(opened, trial);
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
