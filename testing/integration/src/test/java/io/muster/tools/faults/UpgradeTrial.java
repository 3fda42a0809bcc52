package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.OPERATIONS;
import static io.muster.tools.faults.Trial.PROGRESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.muster.cli.common.ClusterView;
import io.muster.node.status.NodeStatus;
import io.muster.protocol.Versions;
import io.muster.tools.faults.Releases.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An operator's steps in a cluster of three that the previous release has founded. */
record UpgradeTrial(Trial trial, Rig rig) {
    interface Script {
        void play(UpgradeTrial upgrade) throws Exception;
    }

    static Releases releases(boolean isMixedAtOnce) {
        String previous = System.getenv().getOrDefault("MUSTER_PREVIOUS", "");
        assumeFalse(previous.isEmpty(), "MUSTER_PREVIOUS is not set: see scripts/previous-release");
        return new Releases(Path.of(previous), isMixedAtOnce);
    }

    static void run(String label, Script script) throws IOException, InterruptedException {
        ScenarioReport report = new Suite(Size.SHORT, 1, null, releases(false))
                .runHere(label, Hardware.THREE_NODES, 0, trial -> script.play(new UpgradeTrial(trial, trial.rig)));

        System.out.println(report.toText());
        assertThat(report.passed()).as(report.toText()).isTrue();
    }

    NodeMachine node(int index) {
        return rig.machines().get(index);
    }

    /** As the manual says. */
    void replace(int index, Release release) throws IOException {
        succeeds(Release.CURRENT, "safe-to-stop", node(index).address(), "--wait=2m");
        node(index).stop();
        start(index, release);
    }

    void start(int index, Release release) throws IOException {
        node(index).install(release);
        node(index).start();
        trial.awaitHealthy();
    }

    /** Its replicas are refilled by the two other nodes, which hold all primaries meanwhile. */
    void wipe(int index) throws IOException {
        node(index).kill();
        trial.awaitService("with a node dead");
        node(index).disk().wipe();
        node(index).start();
        trial.awaitHealthy();
    }

    /** Each node leads some group, and has compared more digests than two rounds of its groups' audits give. */
    void awaitAuditsWithEachAsPrimary() {
        trial.awaitView(
                PROGRESS,
                "every node is a primary",
                view -> view.health().nodes().stream().allMatch(node -> node.primaries() > 0));
        Map<Integer, NodeStatus> before = view().statuses();
        trial.awaitView(
                PROGRESS,
                "every node compares digests",
                view -> before.values().stream()
                        .allMatch(then ->
                                view.statuses().getOrDefault(then.node(), then).digestsCompared()
                                        > then.digestsCompared()
                                                + 4L * then.replicas().size()));
    }

    void expectVersion(int version) {
        trial.expect(
                OPERATIONS, "the cluster is at version " + version, view().map().clusterVersion() == version);
    }

    void awaitRaise() {
        trial.awaitView(
                OPERATIONS,
                "every node has the new version, and no old entry is left",
                view -> view.statuses().size() == rig.machines().size()
                        && view.statuses().values().stream()
                                .map(NodeStatus::versions)
                                .allMatch(node -> node.cluster() == Versions.CURRENT && node.oldReplicas() == 0));
    }

    void expectPinned(int count) {
        trial.awaitView(
                OPERATIONS,
                count + " nodes are pinned",
                view -> view.statuses().values().stream()
                                .filter(status -> status.versions().isPinnedToThisRelease())
                                .count()
                        == count);
    }

    /** The machine's node is down, and stays down. */
    void expectThatPreviousRefuses(String words, NodeMachine machine, String... flags) throws IOException {
        List<String> arguments =
                new ArrayList<>(List.of("node", "--data=" + machine.process().data(), "--listen=" + machine.address()));
        arguments.addAll(List.of(flags));
        Process node = Processes.start(releases(false).previousCommand(List.of("-Xmx512m"), arguments));
        try {
            trial.await(OPERATIONS, "a node of the previous release exits", () -> !node.isAlive());
            expect(2, words, "it says why", rig.outcomeOf(node));
        } finally {
            node.destroyForcibly();
        }
    }

    void succeeds(Release release, String... arguments) throws IOException {
        exitsWith(0, "", release, arguments);
    }

    void exitsWith(int status, String words, Release release, String... arguments) throws IOException {
        Processes.Outcome outcome = rig.outcomeOf(rig.begin(release, Processes.BRIEF_JVM, arguments));
        expect(status, words, "`" + arguments[0] + "` of the release " + release + " exits with " + status, outcome);
    }

    private void expect(int status, String words, String check, Processes.Outcome outcome) {
        boolean holds = outcome.status() == status && outcome.output().contains(words);
        trial.note(OPERATIONS, check, holds ? List.of() : List.of(outcome.toString()));
    }

    private ClusterView view() {
        return rig.view().orElseThrow();
    }
}
