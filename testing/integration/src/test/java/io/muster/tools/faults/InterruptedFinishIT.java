package io.muster.tools.faults;

import static io.muster.tools.faults.Releases.Release.CURRENT;
import static io.muster.tools.faults.Releases.Release.PREVIOUS;
import static io.muster.tools.faults.Trial.OPERATIONS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.Muster;
import io.muster.node.status.UpgradeStep;
import io.muster.protocol.Operation;
import io.muster.protocol.Versions;
import io.muster.state.core.Slots;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;

/** {@code muster upgrade finish} and nodes die at each of its steps, under a load that is recorded and checked. */
class InterruptedFinishIT {
    @Test
    void itCanBeRunAgainAfterAnyStep() throws Exception {
        UpgradeTrial.run("interrupted-finish", upgrade -> {
            for (NodeMachine node : upgrade.rig().machines()) {
                node.kill();
                node.install(CURRENT);
            }
            upgrade.rig().start(upgrade.rig().machines());
            upgrade.trial().awaitHealthy();
            upgrade.trial().underProbes();
            upgrade.trial().underMixedLoad();

            aNodeIsDownAtThePoll(upgrade);
            aNodeGoesBackAfterAnothersPin(upgrade);

            killAt("Pinning", upgrade, List.of(upgrade.node(1)));
            killAt("Raising", upgrade, List.of(primaryOfDirectory(upgrade)));
            killAt("The version is raised", upgrade, upgrade.rig().machines());
            upgrade.succeeds(CURRENT, "upgrade", "finish");
            upgrade.awaitRaise();

            thePreviousReleaseCannotReturnOnABlankDisk(upgrade);
            upgrade.awaitAuditsWithEachAsPrimary();
        });
    }

    private static void aNodeIsDownAtThePoll(UpgradeTrial upgrade) throws IOException {
        upgrade.node(2).kill();
        upgrade.exitsWith(1, "no answer from " + upgrade.node(2).address(), CURRENT, "upgrade", "finish");
        upgrade.start(2, CURRENT);
        upgrade.expectPinned(0);
    }

    /** The test makes the command's first call itself, since no signal could stop the command just there. */
    private static void aNodeGoesBackAfterAnothersPin(UpgradeTrial upgrade) throws IOException {
        try (Muster node = upgrade.rig()
                .client()
                .addresses(upgrade.node(0).address())
                .pinned()
                .connect()) {
            node.call(Operation.NODE_TYPE, "self", UpgradeStep.PIN, Versions.CURRENT);
        }
        upgrade.expectPinned(1);
        upgrade.node(0).kill();
        upgrade.expectThatPreviousRefuses("format " + Versions.CURRENT, upgrade.node(0));
        upgrade.start(0, CURRENT);

        upgrade.node(2).kill();
        upgrade.node(2).install(PREVIOUS);
        upgrade.node(2).start();
        upgrade.trial()
                .await(
                        OPERATIONS,
                        "its log says what to do",
                        () -> Uncheck.get(() -> Files.readString(
                                        upgrade.node(2).process().log()))
                                .contains(Versions.REFUSAL_OF_PREVIOUS_RELEASE));
        upgrade.trial().awaitService("while a pinned node refuses one that has gone back");
        upgrade.exitsWith(1, "still runs at " + upgrade.node(2).address(), CURRENT, "upgrade", "finish");
        upgrade.expectVersion(Versions.PREVIOUS);
        upgrade.node(2).stop();
        upgrade.start(2, CURRENT);
    }

    /** The command prints a line as it begins each step. One that a run has got past, the next run leaves out. */
    private static void killAt(String step, UpgradeTrial upgrade, List<NodeMachine> victims) throws IOException {
        Process command = upgrade.rig().begin("upgrade", "finish");
        try (BufferedReader lines = command.inputReader(UTF_8)) {
            boolean isReached = lines.lines().anyMatch(line -> line.startsWith(step));
            command.toHandle().destroyForcibly();
            upgrade.trial().figure("the command was killed at: " + step, isReached ? 1 : 0);
        }
        for (NodeMachine victim : victims) {
            victim.kill();
            victim.disk().clearMark();
        }
        upgrade.rig().start(victims);
        upgrade.trial().awaitHealthy();
    }

    private static NodeMachine primaryOfDirectory(UpgradeTrial upgrade) {
        List<Integer> found = new ArrayList<>();
        upgrade.trial().awaitView(OPERATIONS, "the directory has a primary", view -> {
            found.addFirst(view.health().primaryOf(Slots.DIRECTORY));
            return found.getFirst() >= 0;
        });
        return upgrade.node(found.getFirst());
    }

    private static void thePreviousReleaseCannotReturnOnABlankDisk(UpgradeTrial upgrade) throws IOException {
        NodeMachine node = upgrade.node(2);
        node.kill();
        node.disk().wipe();
        upgrade.expectThatPreviousRefuses(
                "release " + Versions.releaseOf(Versions.CURRENT),
                node,
                "--cluster-id=" + upgrade.rig().clusterId(),
                "--join=" + upgrade.node(0).address());
        upgrade.start(2, CURRENT);
    }
}
