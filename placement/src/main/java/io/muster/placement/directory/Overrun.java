package io.muster.placement.directory;

import static io.muster.state.core.QuotaSteps.OVER;
import static io.muster.state.core.QuotaSteps.PAST_ALL_GROWTH;
import static io.muster.state.core.QuotaSteps.PAST_LARGE_CHECKPOINTS;

/**
 * Decides the step of a namespace that is over its quota. Checkpoints may take its objects two sixteenths of the quota
 * further, and small ones one more. Each allowance starts from what the objects took once the step before had come into
 * force, so that what slipped in until then cannot keep a worker from freeing its results.
 */
final class Overrun {
    private static final int SIXTEENTHS = 16;

    final long quota;

    private long mostWithLarge = Long.MAX_VALUE;
    private long mostWithSmall = Long.MAX_VALUE;

    Overrun(long quota) {
        this.quota = quota;
    }

    /** @param inForce the least step that the groups held to when they counted their objects' bytes */
    int step(long objectBytes, int inForce) {
        if (inForce >= OVER) {
            mostWithLarge = Math.min(mostWithLarge, Math.max(quota, objectBytes) + 2 * (quota / SIXTEENTHS));
        }
        if (objectBytes <= mostWithLarge) {
            mostWithSmall = Long.MAX_VALUE;
            return OVER;
        }
        if (inForce >= PAST_LARGE_CHECKPOINTS) {
            mostWithSmall = Math.min(mostWithSmall, objectBytes + quota / SIXTEENTHS);
        }
        return objectBytes <= mostWithSmall ? PAST_LARGE_CHECKPOINTS : PAST_ALL_GROWTH;
    }
}
