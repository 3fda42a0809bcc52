package io.muster.tools.faults;

import static io.muster.tools.faults.Releases.Release.CURRENT;
import static io.muster.tools.faults.Releases.Release.PREVIOUS;
import static io.muster.tools.faults.Trial.PROGRESS;

import io.muster.faults.load.Loads;
import io.muster.protocol.Versions;
import io.muster.tools.faults.Releases.Release;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Real nodes, clients and commands of the previous release beside this one's. All calls are recorded and checked. */
class RollingUpgradeIT {
    @Test
    void clientsOfBothReleasesAreServedThroughAnUpgradeThatGoesBackOnce() throws Exception {
        UpgradeTrial.run("rolling-upgrade", upgrade -> {
            Trial trial = upgrade.trial();
            trial.underProbes();
            trial.underMixedLoad();
            try (BenchProcess calls = startOldWorkers(trial, "mix", "--workers=8", "--rate=100", "--objects=100")) {
                // At its end this workload reads the cluster's map, which the previous command line can do only before
                // the raise.
                try (BenchProcess tasks = startOldWorkers(trial, "tasks", "--workers=8", "--spread=200")) {
                    mixBothWays(upgrade);
                    trial.note("P1 P2 P3", "the old workers' totals are exact", tasks.finish());
                }
                finish(upgrade);
                trial.note("P1 P2 P3", "the old workers' calls are all answered rightly", calls.finish());
            }
            upgrade.succeeds(PREVIOUS, "faults", "--seconds=2", "--rate=200", "--workers=10");
        });
    }

    private static BenchProcess startOldWorkers(Trial trial, String... workload) throws IOException {
        BenchProcess workers = new BenchProcess(trial.rig, PREVIOUS, Processes.BRIEF_JVM, List.of(workload));
        trial.await(PROGRESS, "the old workers start", workers::isMeasuring);
        return workers;
    }

    private static void mixBothWays(UpgradeTrial upgrade) throws IOException {
        upgrade.replace(0, CURRENT);
        upgrade.awaitAuditsWithEachAsPrimary();
        upgrade.wipe(0);
        upgrade.awaitAuditsWithEachAsPrimary();

        upgrade.node(0).kill();
        upgrade.start(0, PREVIOUS);
        upgrade.awaitAuditsWithEachAsPrimary();

        upgrade.replace(0, CURRENT);
        upgrade.replace(1, CURRENT);
        upgrade.wipe(2);
        upgrade.awaitAuditsWithEachAsPrimary();
        upgrade.succeeds(PREVIOUS, "status", "--wait=2m");
    }

    private static void finish(UpgradeTrial upgrade) throws IOException {
        upgrade.exitsWith(1, upgrade.node(2).address(), CURRENT, "upgrade", "finish");
        upgrade.expectPinned(0);
        upgrade.replace(2, CURRENT);
        upgrade.expectVersion(Versions.PREVIOUS);

        upgrade.succeeds(CURRENT, "upgrade", "finish");
        upgrade.awaitRaise();
        upgrade.exitsWith(1, "must be of release " + Versions.releaseOf(Versions.CURRENT), PREVIOUS, "status");
        upgrade.awaitAuditsWithEachAsPrimary();
    }

    @Test
    void untilTheRaiseEachReleaseRestoresTheOthersBackup() throws Exception {
        UpgradeTrial.run("backups-of-two-releases", upgrade -> {
            upgrade.trial().underMixedLoad();
            upgrade.replace(0, CURRENT);
            upgrade.trial().finishLoads();
            for (Release taker : List.of(CURRENT, PREVIOUS)) {
                String file = upgrade.rig().folder().resolve("backup-" + taker).toString();
                upgrade.succeeds(taker, "backup", file);
                upgrade.rig().foundAnew();
                upgrade.trial().awaitHealthy();
                if (taker == PREVIOUS) {
                    upgrade.replace(0, CURRENT);
                }
                upgrade.succeeds(taker.other(), "restore", file);
                upgrade.trial().findNamespaceAgain();
                Loads.sweep(upgrade.trial().recorder);
            }
        });
    }
}
