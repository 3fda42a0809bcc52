package io.muster.client.engine.leases;

import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Calls;
import io.muster.protocol.Status;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls that a client sees through though no caller waits for them. Each does no harm if it runs twice. */
public final class OwedCalls {
    private final Calls calls;
    private final Map<CallBody, Call> underWay = new HashMap<>(0);
    /** Those that time does not make needless, until they have got through, with what each is to do. */
    private final Map<CallBody, String> purposes = new LinkedHashMap<>(0);

    public OwedCalls(Calls calls) {
        this.calls = calls;
    }

    /** Takes over a call that is under way. A closer is not told of its failure, since time will do its work. */
    void seeThrough(Call call) {
        keep(call, (result, now) -> {
            if (underWay.remove(call.body, call) && result.status() == Status.EXPIRED) {
                seeThrough(call.body);
            }
        });
    }

    void seeThrough(CallBody body) {
        Call call = Call.generated(body, Call.Listener.NOBODY);
        calls.add(call);
        seeThrough(call);
    }

    public void insistOn(CallBody body, String purpose) {
        Call call = Call.generated(body, Call.Listener.NOBODY);
        calls.add(call);
        insistOn(call, purpose);
    }

    /** Takes over a call that is under way. A closer waits for it, and is told if it has not got through. */
    void insistOn(Call call, String purpose) {
        purposes.put(call.body, purpose);
        keep(call, (result, now) -> {
            underWay.remove(call.body, call);
            if (result.isOk() || result.showsEndOfLease()) {
                purposes.remove(call.body);
            } else if (result.status() == Status.EXPIRED) {
                insistOn(call.body, purpose);
            }
        });
    }

    /** Sends no more copies of the call, which another has replaced. Says whether it was under way. */
    boolean cancel(CallBody body) {
        Call call = underWay.isEmpty() ? null : underWay.remove(body);
        calls.remove(call);
        if (isInsisting()) {
            purposes.remove(body);
        }
        return call != null;
    }

    public boolean isInsisting() {
        return !purposes.isEmpty();
    }

    boolean insistsOn(CallBody body) {
        return isInsisting() && purposes.containsKey(body);
    }

    /** What the closer must be told, once nothing more will be sent. */
    public @Nullable MusterException failure() {
        return purposes.isEmpty()
                ? null
                : new OutcomeUnknownException(
                        Status.NO_ANSWER,
                        "the client is closed, but may have failed to " + String.join(", ", purposes.values()));
    }

    private void keep(Call call, Call.Listener listener) {
        call.listener = listener;
        call.outlastsClose = true;
        underWay.put(call.body, call);
    }
}
