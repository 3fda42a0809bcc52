package io.muster.node.combine;

import io.muster.protocol.Payload;
import io.muster.state.api.StateView;
import org.jspecify.annotations.Nullable;

/** A group, for one term in which this node is its primary. */
public interface LedGroup {
    boolean isStillLed();

    /** False while its pace or its disk holds bulk back. */
    boolean takesBulk();

    /** Returns false if the group takes no calls now. The task does not run if the term ends first. */
    boolean log(Payload run, Runnable applied);

    long appliedIndex();

    /** Null while another thread has the state. */
    @Nullable
    StateView view();
}
