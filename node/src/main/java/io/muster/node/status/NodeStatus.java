package io.muster.node.status;

import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.RecordCodec;
import io.muster.storage.disk.FileNames;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a node says of itself. The previous release's {@code muster status} reads it as far as {@code versions}, so nothing up to
 * there may change, not even by a new constant of an enum.
 *
 * @param logBytesWritten since the node started
 * @param digestMismatches how often one of its replicas has differed from a peer's: always 0, unless there is a bug
 * @param outvotedCopies the files in its folder that hold replicas which their peers outvoted
 * @param unreachedPartners the nodes that share a group with it, and have not answered it for some seconds
 * @param codeOutage why it cannot run deployed code, or empty
 * @param absences the replicas that it has left out, or has no room to refill
 * @param doubters the partners that know of writes which its folder lacks, if its replicas count nonetheless
 */
public record NodeStatus(
        int node,
        long mapVersion,
        List<ReplicaReport> replicas,
        Pressure pressure,
        CredentialStatus credentials,
        Map<PathEvent, Long> events,
        long logBytes,

        long logBytesWritten,
        long digestsCompared,
        long digestMismatches,
        List<String> outvotedCopies,
        List<Integer> unreachedPartners,
        FaultyLinks faultyLinks,
        boolean slowDisk,
        List<Absence> absences,
        String codeOutage,
        UpgradeStatus upgrade,
        VersionStatus versions,
        List<Integer> doubters) {
    private static final RecordCodec<NodeStatus> CODEC = new RecordCodec<>(NodeStatus.class);

    /** It stands in for the components that the previous release does not send, and is otherwise never read. */
    private static final byte[] ADDED_SINCE = new ByteWriter().varint(0).toArray();

    /** Whether it is short of memory or disk, and so refuses growth. */
    public boolean full() {
        return pressure.isFull();
    }

    public long count(PathEvent event) {
        return events.getOrDefault(event, 0L);
    }

    /** What an operator should know of these nodes, though the cluster may be healthy. */
    public static List<String> warningsOf(Collection<NodeStatus> nodes) {
        List<NodeStatus> inOrder =
                nodes.stream().sorted(Comparator.comparingInt(NodeStatus::node)).toList();
        Stream<String> strains = inOrder.stream()
                .flatMap(status -> Stream.of(
                                status.faultyLinks.warnings(),
                                status.slowDisk
                                        ? List.of(
                                                "syncs much more slowly than its neighbours, so it is given no primaries")
                                        : List.<String>of(),
                                status.describeCodeOutage(),
                                status.credentials.warnings(),
                                status.pressure.warnings())
                        .flatMap(List::stream)
                        .map(warning -> "node " + status.node + " " + warning));
        return Stream.of(
                        distinct(nodes, UpgradeStatus::keysInDoubt).stream(),
                        inOrder.stream().flatMap(NodeStatus::describeOutvoted),
                        inOrder.stream().flatMap(NodeStatus::describeDoubters),
                        inOrder.stream().flatMap(status -> status.describeAbsences(true)),
                        strains,
                        inOrder.stream().flatMap(status -> status.describeAbsences(false)))
                .flatMap(lines -> lines)
                .toList();
    }

    /** Why an upgrade keeps these nodes from serving, if one does. */
    public static List<String> upgradeProblemsOf(Collection<NodeStatus> nodes) {
        return distinct(nodes, UpgradeStatus::problem);
    }

    public static List<String> upgradeNoticesOf(Collection<NodeStatus> nodes) {
        return distinct(nodes, UpgradeStatus::notice);
    }

    private static List<String> distinct(Collection<NodeStatus> nodes, Function<UpgradeStatus, String> line) {
        return nodes.stream()
                .map(NodeStatus::upgrade)
                .map(line)
                .filter(each -> !each.isEmpty())
                .distinct()
                .sorted()
                .toList();
    }

    public boolean hasSeenReplicasDiffer() {
        return !outvotedCopies.isEmpty()
                || !doubters.isEmpty()
                || replicas.stream().anyMatch(ReplicaReport::differs);
    }

    public boolean leavesAnyOut() {
        return absences.stream().anyMatch(Absence::isLeftOut);
    }

    public boolean leavesOut(int group) {
        return absences.stream().anyMatch(absence -> absence.group() == group && absence.isLeftOut());
    }

    private Stream<String> describeAbsences(boolean leftOut) {
        return absences.stream()
                .filter(absence -> absence.isLeftOut() == leftOut)
                .map(absence -> "node " + node + " " + absence.describe());
    }

    private List<String> describeCodeOutage() {
        return codeOutage.isEmpty()
                ? List.of()
                : List.of("cannot run deployed types, as " + codeOutage + ". If its JDK was updated, restart it");
    }

    private Stream<String> describeOutvoted() {
        return outvotedCopies.stream()
                .map(
                        file -> "node " + node + " keeps " + file + " in its data folder: its replica of group "
                                + FileNames.outvotedGroup(file)
                                + " differed from the others, which may lack confirmed calls. `muster salvage` can read the file; delete it to end this warning");
    }

    private Stream<String> describeDoubters() {
        return doubters.stream()
                .map(doubter -> "node " + node + " counts, but node " + doubter
                        + " knows of writes that its folder lacks, so their histories may differ. If node " + node
                        + " runs on an old folder, confirmed calls may be missing: keep the folder of node " + doubter
                        + " for `muster salvage`");
    }

    public byte[] encode() {
        return CODEC.encode(this);
    }

    public static NodeStatus decode(byte[] bytes) {
        return CODEC.read(
                new ByteReader(new ByteWriter().raw(bytes).raw(ADDED_SINCE).toArray()));
    }
}
