package io.muster.node.salvage;

import io.muster.placement.map.ClusterMap;
import java.util.List;

/**
 * What a salvage found.
 *
 * @param map the newest that any folder had
 * @param remarks on folders that are blank, damaged or old
 * @param ranges in order, with the directory last
 * @param renamedNamespaces those that have data, but whose own names were lost
 * @param goneBackNamespaces how many are closed, since a client saw calls that the folders lack
 */
public record SalvageFindings(
        ClusterMap map,
        List<String> remarks,
        List<Range> ranges,
        List<String> renamedNamespaces,
        int goneBackNamespaces) {
    /** How much of a range is in the backup. */
    public enum Verdict {
        /** Every acknowledged call, if no folder was an old copy. */
        WHOLE,
        /** Its state at some instant, after which more calls may have been acknowledged. */
        PERHAPS_OLD,
        /** Its replicas once differed, and either side may have acknowledged calls that the other lacks. */
        DISPUTED,
        /** An earlier release's replicas are too far apart to show whether they had differed. */
        UNCOMPARED,
        /** An entry of an earlier release named a task's write or a call that the replay could not identify. */
        UNSURE,
        NO_COPY
    }

    /** {@code absentNodes} held the range, and gave no sound folder. */
    public record Range(int start, int end, Verdict verdict, List<Integer> absentNodes) {}
}
