package io.muster.node;

import io.muster.state.api.GroupState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports that this node cannot run deployed code, as after its JDK was updated under it, and keeps trying whether it can. */
final class CodeOutage {
    private static final Logger LOG = LoggerFactory.getLogger(CodeOutage.class);
    private static final long TRY_EVERY_MILLIS = 5000;

    private final GroupState.Factory states;
    private boolean reported;
    private long nextTryAt;

    CodeOutage(GroupState.Factory states) {
        this.states = states;
    }

    void tick(long now) {
        String why = states.codeOutage();
        if (why != null && !reported) {
            LOG.error("Leaving the groups to other primaries, because {}", why);
        } else if (why == null && reported) {
            LOG.info("Deployed code runs again");
        }
        reported = why != null;
        if (reported && now >= nextTryAt) {
            nextTryAt = now + TRY_EVERY_MILLIS;
            states.tryCodeAgain();
        }
    }
}
