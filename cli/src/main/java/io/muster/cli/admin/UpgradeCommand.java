package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.cli.common.SurveyOptions;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.node.status.UpgradeStep;
import io.muster.placement.map.Member;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Versions;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "upgrade", description = "Finishes a rolling upgrade.", subcommands = UpgradeCommand.Finish.class)
public final class UpgradeCommand {
    private UpgradeCommand() {}

    @Command(
            name = "finish",
            description = {
                "Raises the cluster's version, once every node runs this release. Calls go on meanwhile.",
                "No node can go back to the previous release afterwards. If it is interrupted, run it again."
            })
    static final class Finish implements Runnable {
        private static final Duration POLL = Duration.ofMillis(200);

        /** A node that is slow, or is just starting, looks dead. */
        private static final Duration PATIENCE = Duration.ofSeconds(5);

        @Option(
                names = "--wait",
                paramLabel = "TIME",
                description = "How long to wait for the nodes to save their replicas anew. Default: 10m.")
        private Duration wait = Duration.ofMinutes(10);

        @Mixin
        private final SurveyOptions options = new SurveyOptions();

        private String progress = "";

        @Override
        public void run() {
            Survey survey = options.surveyFrom(options.survey().take());
            if (!Polling.await(wait, POLL, () -> take(nextStep(survey), survey))) {
                throw CommandFailure.noAnswer(
                        "the upgrade is not finished yet. See `muster status`, and run this again");
            }
            System.out.println(
                    "The cluster is at version " + Versions.CURRENT + ", and holds nothing of an earlier one.");
        }

        private static UpgradeStep nextStep(Survey survey) {
            return Polling.find(
                            PATIENCE,
                            POLL,
                            () -> survey.tryTake()
                                    .map(Finish::stepIn)
                                    .filter(step -> !(step instanceof UpgradeStep.Blocked)))
                    .orElseGet(() -> stepIn(survey.take()));
        }

        private static UpgradeStep stepIn(ClusterView view) {
            return UpgradeStep.next(view.map(), view.statuses());
        }

        /** Returns whether nothing is left to do. */
        private boolean take(UpgradeStep step, Survey survey) {
            switch (step) {
                case UpgradeStep.Blocked blocked ->
                    throw CommandFailure.refused("cannot finish the upgrade: " + blocked.reason());
                case UpgradeStep.Pin pin -> {
                    tell("Pinning every node to this release.");
                    pin.members().forEach(member -> ask(survey, member, UpgradeStep.PIN, Versions.CURRENT));
                }
                case UpgradeStep.Raise raise -> {
                    tell("Raising the version.");
                    ask(survey, raise.through(), UpgradeStep.RAISE, raise.roster(), Versions.CURRENT);
                }
                case UpgradeStep.Rewrite rewrite ->
                    tell("The version is raised. Waiting for new snapshots at "
                            + UpgradeStep.addressesOf(rewrite.members()) + ".");
                case UpgradeStep.Done _ -> {
                    return true;
                }
            }
            return false;
        }

        /** The next look shows what came of it. */
        private static void ask(Survey survey, Member member, String method, Object... arguments) {
            try (Muster node = survey.clientOf(member.address())) {
                node.call(Operation.NODE_TYPE, "self", method, arguments);
            } catch (MusterException e) {
                if (e.status() == Status.DENIED) {
                    throw e;
                }
                System.err.println("muster: " + member.address() + ": " + e.getMessage());
            }
        }

        private void tell(String line) {
            if (!line.equals(progress)) {
                progress = line;
                System.out.println(line);
            }
        }
    }
}
