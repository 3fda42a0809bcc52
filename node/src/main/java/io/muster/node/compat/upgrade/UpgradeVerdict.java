package io.muster.node.compat.upgrade;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * Commits the trials that it names, and no others: a later trial of the same folder may hold what nobody has checked.
 *
 * @param notice what an operator should know of the upgraded cluster, or empty
 */
public record UpgradeVerdict(TrialIds trials, String notice) {
    byte[] encode() {
        return trials.write(new ByteWriter()).text(notice).toArray();
    }

    public boolean commits(int node, long trial) {
        return trial != TrialIds.NONE && trials.of(node) == trial;
    }

    public static UpgradeVerdict decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new UpgradeVerdict(TrialIds.read(in), in.text());
    }
}
