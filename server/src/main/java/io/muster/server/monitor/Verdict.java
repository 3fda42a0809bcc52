package io.muster.server.monitor;

import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.server.monitor.Overview.NodeRow;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The page's first line: a word for how the cluster is, which nodes are missing, and whether calls are served. */
record Verdict(String state, String text) {
    private static final int NODES_NAMED = 5;

    static Verdict of(ClusterMap map, ClusterHealth health, List<NodeRow> nodes, boolean strained) {
        List<Integer> stuck = health.stuckGroups().stream()
                .map(ClusterHealth.StuckGroup::group)
                .toList();
        long closedSlots = map.groups().stream()
                .filter(group -> group.id() != Slots.DIRECTORY && stuck.contains(group.id()))
                .mapToLong(group -> group.end() - group.id())
                .sum();
        List<String> sentences = new ArrayList<>();
        name(nodes, "down", "is down", "are down", sentences);
        name(nodes, "blank", "runs on an empty folder", "run on empty folders", sentences);
        boolean degraded = !sentences.isEmpty();
        if (closedSlots == Slots.COUNT || health.isClosedByUpgrade()) {
            sentences.add("No calls are served.");
        } else if (closedSlots > 0) {
            sentences.add("Calls to about %d%% of the objects are not served."
                    .formatted(Math.clamp(Math.round(100.0 * closedSlots / Slots.COUNT), 1, 99)));
        } else if (stuck.contains(Slots.DIRECTORY)) {
            sentences.add("Calls to objects are served, but namespaces cannot be found, created or dropped.");
        } else {
            sentences.add("All calls are served.");
        }
        String well = !health.isHealthy() ? "unsettled" : strained ? "strained" : "healthy";
        return new Verdict(
                !stuck.isEmpty() || health.isClosedByUpgrade() ? "stuck" : degraded ? "degraded" : well,
                String.join(" ", sentences));
    }

    private static void name(List<NodeRow> nodes, String state, String one, String many, List<String> sentences) {
        List<NodeRow> found =
                nodes.stream().filter(node -> node.state().equals(state)).toList();
        String names = found.stream()
                .limit(NODES_NAMED)
                .map(node -> node.id() + " (" + node.address() + ")")
                .collect(Collectors.joining(", "));
        String more = found.size() > NODES_NAMED ? " and " + (found.size() - NODES_NAMED) + " more" : "";
        if (!found.isEmpty()) {
            sentences.add(
                    found.size() == 1 ? "Node " + names + " " + one + "." : "Nodes " + names + more + " " + many + ".");
        }
    }
}
