package io.muster.client.engine.transport;

import io.muster.client.engine.calls.Result;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client that was not told its cluster's id away from objects, unless all its addresses are members' own. Any other
 * address may lead its fellow workers to another cluster, and nothing would show it.
 */
final class AddressProof {
    private final List<String> given;
    private List<String> unproven;
    private @Nullable Result refusal;

    AddressProof(List<String> given) {
        this.given = unproven = given;
    }

    boolean isComplete() {
        return unproven.isEmpty();
    }

    /** What calls on objects get, or null if the node has yet to say. */
    @Nullable
    Result refusal() {
        return refusal;
    }

    void onWelcome(Welcome welcome) {
        unproven = new ArrayList<>(unproven);
        unproven.removeAll(welcome.nodes());
        unproven.removeAll(Collections.singleton(welcome.sender()));
    }

    /** The last home may not have heard of a new member, so its refusal ends with it. */
    void onNewHome(Channel home) {
        refusal = null;
        home.askAbout(unproven);
    }

    void onAnswer(List<String> strangers, String clusterId) {
        if (strangers.isEmpty()) {
            unproven = List.of();
        } else {
            refusal = new Result(
                    Status.NO_NAMESPACE,
                    strangers.get(0)
                            + " is not the address of a member of the cluster that answered, so workers could be"
                            + " split between two clusters. If this is the right one, give its id with the addresses: "
                            + clusterId + "@" + String.join(",", given));
        }
    }
}
