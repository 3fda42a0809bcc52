package io.muster.node.salvage;

import io.muster.node.compat.upgrade.UpgradeVerdict;
import io.muster.node.identity.Upgrade;
import io.muster.storage.compat.UpgradeTraces.Verdict;
import java.util.Arrays;
import java.util.List;

/**
 * Finds folders from both sides of an upgrade after which the earlier release went on. Their terms and indexes count different
 * calls, so the latest copy could not be told.
 */
final class AbandonedUpgrades {
    private AbandonedUpgrades() {}

    static void refuseAmong(List<SurveyedFolder> folders) {
        for (SurveyedFolder upgraded : folders) {
            for (SurveyedFolder other : folders) {
                if (Upgrade.wasGivenUp(upgraded.records, other.identity.node(), other.records)) {
                    throw refusal(upgraded, "version 0.1.0", other);
                } else if (wentOnWithout(upgraded, other)) {
                    throw refusal(upgraded, "the earlier release", other);
                }
            }
        }
    }

    private static boolean wentOnWithout(SurveyedFolder upgraded, SurveyedFolder other) {
        Verdict verdict = upgraded.verdict;
        if (verdict == null || other.log == null) {
            return false;
        } else if (other.log.format() < verdict.format()) {
            // A copy from before the upgrade has neither run since its trial, nor seen what the upgraded folder lacks.
            return UpgradeVerdict.decode(verdict.bytes()).isOvertakenBy(other.identity.node(), other.log.segment())
                    || other.exposes(upgraded);
        }
        return other.verdict != null
                && !Arrays.equals(verdict.bytes(), other.verdict.bytes())
                && (verdict.format() == other.verdict.format()
                        || (verdict.format() < other.verdict.format()
                                && other.exposes(upgraded)
                                && upgraded.exposes(other)));
    }

    private static SalvageFailure refusal(SurveyedFolder upgraded, String release, SurveyedFolder other) {
        boolean areAlike = other.verdict != null
                && upgraded.verdict != null
                && other.verdict.format() == upgraded.verdict.format();
        String cause = areAlike
                ? upgraded.name + " and " + other.name + " are from two upgrades, between which " + release + " went on"
                : upgraded.name + " is from an upgrade after which " + release + " went on with " + other.name;
        return new SalvageFailure(
                cause + ", so they hold different histories. Leave out the folders of the one that you gave up");
    }
}
