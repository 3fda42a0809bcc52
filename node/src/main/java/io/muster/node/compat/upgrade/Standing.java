package io.muster.node.compat.upgrade;

import io.muster.storage.compat.FolderTrial;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How this node's trial has ended, if it has. Either end is durable before anybody can hear of it. */
final class Standing {
    private static final Logger LOG = LoggerFactory.getLogger(Standing.class);

    final FolderTrial trial;

    private final int self;
    private @Nullable UpgradeVerdict verdict;
    private @Nullable String refusal;
    private @Nullable String mustStopBecause;
    private String notice = "";
    private boolean lacksRoom;

    Standing(int self, FolderTrial trial) {
        this.self = self;
        this.trial = trial;
        byte[] saved = trial.verdict();
        verdict = saved == null ? null : UpgradeVerdict.decode(saved);
    }

    boolean isUndecided() {
        return trial.isOn() && refusal == null;
    }

    @Nullable
    UpgradeVerdict verdict() {
        return verdict;
    }

    @Nullable
    String refusal() {
        return refusal;
    }

    @Nullable
    String mustStopBecause() {
        return mustStopBecause;
    }

    boolean lacksRoom() {
        return lacksRoom;
    }

    /** The verdict's, in the run that obeyed it. */
    String notice() {
        return notice;
    }

    /** The node stays up to say why. Its next start begins another trial, since this one's snapshots may hide the cause. */
    void refuse(String reason) {
        if (isUndecided()) {
            refusal = reason;
            trial.abandon();
            LOG.error("The upgrade is refused: {}", reason);
        }
    }

    /** Nothing is checked again, not even a refusal, since other nodes may already serve. */
    void obey(UpgradeVerdict given, String source) {
        if (!trial.isOn()) {
            return;
        }
        if (given.trials().of(self) != trial.id()) {
            mustStopBecause =
                    ("%1$s was upgraded without this data folder, which is from release %2$s. If it is an old copy, empty"
                                    + " it and start the node with --join. If that release has served from it since, keep it, and"
                                    + " have that release refill the upgraded nodes on empty folders")
                            .formatted(source, trial.earlierRelease());
            return;
        }
        trial.commit(given.encode());
        lacksRoom = trial.isOn(); // Peers that have committed repeat the verdict, and the roll call goes on.
        if (!lacksRoom) {
            verdict = given;
            refusal = null;
            notice = given.notice();
            LOG.info("The upgrade is committed, and earlier releases can no longer start on this data folder");
            if (!notice.isEmpty()) {
                LOG.warn("After the upgrade, {}", notice);
            }
        }
    }
}
