package io.muster.ext.deployed;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An unnamed client may wait in a deployed object only to watch it. Once it has given up or died, nobody could get the
 * result of a change that its wait went on to make.
 */
final class UnnamedWaits {
    private UnnamedWaits() {}

    /** The calls that break this, whether they are new or were waiting before a deploy or an upgrade. */
    static List<UserOutcome.Ending> refusedIn(StoredObject stored, UserObject object, UserType code) {
        List<UserOutcome.Ending> refused = new ArrayList<>();
        Map<String, byte[]> refusals = new HashMap<>();
        for (Waiter waiter : stored.waits == null ? List.<Waiter>of() : stored.waits.waiters()) {
            if (waiter.client != null && waiter.client.isGenerated() && object.has(waiter.number)) {
                String method = new ByteReader(object.request(waiter.number)).text();
                String kind = code.methods().getOrDefault(method, "");
                if (kind.equals("waits")
                        || (!kind.equals("watches") && object.hasWaitedUnderOtherCode(waiter.number, code))) {
                    byte[] refusal = refusals.computeIfAbsent(method, _ -> refusal(method, kind));
                    refused.add(new UserOutcome.Ending(waiter.number, refusal, false));
                }
            }
        }
        return refused;
    }

    private static byte[] refusal(String method, String kind) {
        return kind.equals("waits")
                ? Status.BAD_ARGUMENT.result("'" + method + "' may wait and then change its object, so it needs a named"
                        + " client. If it only watches, mark it @ReadOnly as well as @Blocking, and deploy it again")
                : Status.FAILED.result("a deploy has changed the kind of '" + method + "' while this call waited");
    }
}
