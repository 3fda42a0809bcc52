package io.muster.state.records;

import static io.muster.state.core.SnapshotFormat.readNumber;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** The fields of a {@link NamedWorker} that other clients lack, as snapshots and restores carry them. */
public record SavedTurns(long turn, long drawn, long inheritedFloor, boolean choosesNumbers) {
    public static final SavedTurns NONE = new SavedTurns(NamedWorker.FIRST_TURN, 0, 0, false);

    /** Says only that the name has had its first run. */
    public static final SavedTurns BEGUN = new SavedTurns(NamedWorker.FIRST_TURN, NamedWorker.FIRST_TURN, 0, false);

    /** No run outlives its cluster, so a restored one counts turns afresh. Its groups then agree, whatever their sources' ages. */
    public SavedTurns inNewCluster() {
        return new SavedTurns(
                NamedWorker.FIRST_TURN, Math.min(drawn, NamedWorker.FIRST_TURN), inheritedFloor, choosesNumbers);
    }

    public void write(ByteWriter out) {
        out.varint(turn).varint(drawn).varint(inheritedFloor).bool(choosesNumbers);
    }

    public static SavedTurns read(ByteReader in) {
        return new SavedTurns(readNumber(in), readNumber(in), readNumber(in), in.bool());
    }
}
