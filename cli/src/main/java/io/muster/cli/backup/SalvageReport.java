package io.muster.cli.backup;

import io.muster.node.salvage.SalvageFindings;
import io.muster.node.salvage.SalvageFindings.Range;
import io.muster.node.salvage.SalvageFindings.Verdict;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** Tells the operator what a salvaged backup may lack, and where to look for it. */
record SalvageReport(SalvageFindings findings) {
    List<String> lines() {
        List<String> lines = new ArrayList<>(findings.remarks());
        List<Range> lost = groupsWith(Verdict.NO_COPY);
        List<Range> old = groupsWith(Verdict.PERHAPS_OLD);
        List<Range> disputed = groupsWith(Verdict.DISPUTED);
        List<Range> uncompared = groupsWith(Verdict.UNCOMPARED);
        List<Range> unsure = groupsWith(Verdict.UNSURE);
        Range directory = findings.ranges().getLast();
        if (!lost.isEmpty()) {
            lines.add("Missing: no folder has a copy of " + describe(lost)
                    + ". Those objects are lost, with the records of their calls." + whereElse(lost));
        }
        if (!old.isEmpty()) {
            lines.add("May be missing: the latest acknowledged calls in " + describe(old)
                    + ". Too few of their replicas' folders are here and known to be whole."
                    + whereElse(old));
        }
        if (!disputed.isEmpty()) {
            lines.add(
                    "May be missing: acknowledged calls in " + describe(disputed) + ", whose replicas have differed.");
        }
        if (!uncompared.isEmpty()) {
            lines.add("May be missing: acknowledged calls in " + describe(uncompared)
                    + ", whose replicas an earlier release may have let differ. They are too far apart to tell.");
        }
        if (!unsure.isEmpty()) {
            lines.add(
                    "May be missing: acknowledged calls in " + describe(unsure)
                            + ", where an earlier release's log does not show which calls it means. Prefer a backup that it took.");
        }
        if (findings.goneBackNamespaces() > 0) {
            lines.add("Missing: acknowledged calls in namespaces that have gone back in time ("
                    + findings.goneBackNamespaces()
                    + "). They stay closed after a restore, until `muster namespace reopen`.");
        }
        if (directory.verdict() == Verdict.NO_COPY) {
            lines.add("Missing: the directory, which has the namespaces' names and times to live."
                    + whereElse(List.of(directory)));
        } else if (directory.verdict() != Verdict.WHOLE) {
            lines.add("May be missing: the latest namespaces that were created or dropped."
                    + whereElse(List.of(directory)));
        }
        if (!findings.renamedNamespaces().isEmpty()) {
            lines.add("Namespaces whose names are lost are now called "
                    + String.join(", ", findings.renamedNamespaces()) + ".");
        }
        lines.add(
                lost.isEmpty()
                                && old.isEmpty()
                                && disputed.isEmpty()
                                && uncompared.isEmpty()
                                && unsure.isEmpty()
                                && findings.goneBackNamespaces() == 0
                        ? "No acknowledged call to an object is missing, if these are the folders that the nodes last ran on."
                        : "Start unfinished runs afresh: a missing call can run again, and a checkpoint can be ahead of the objects.");
        lines.add("A call that got no answer is either in the backup, with its record, or not at all.");
        lines.add("Keep the old nodes stopped, and load the file into a new cluster with `muster restore`.");
        return lines;
    }

    private List<Range> groupsWith(Verdict verdict) {
        return findings.ranges().stream()
                .filter(range -> range.verdict() == verdict && range.start() != Slots.DIRECTORY)
                .toList();
    }

    private static String describe(List<Range> ranges) {
        double percent = 100.0
                * ranges.stream().mapToInt(range -> range.end() - range.start()).sum()
                / Slots.COUNT;
        String ids = ranges.stream().map(range -> String.valueOf(range.start())).collect(Collectors.joining(", "));
        return String.format(
                Locale.ROOT, "%s %s (%.3g%% of all names)", ranges.size() == 1 ? "group" : "groups", ids, percent);
    }

    private String whereElse(List<Range> ranges) {
        String nodes = ranges.stream()
                .flatMap(range -> range.absentNodes().stream())
                .distinct()
                .sorted()
                .map(node -> Objects.requireNonNullElse(findings.map().addressOf(node), "node " + node))
                .collect(Collectors.joining(", "));
        return nodes.isEmpty() ? "" : " There were replicas on " + nodes + ".";
    }
}
