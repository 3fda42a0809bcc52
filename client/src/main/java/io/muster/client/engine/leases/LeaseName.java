package io.muster.client.engine.leases;

import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Operations;

/** A lease that has been granted, to this client or to another. */
public record LeaseName(String type, String object, long number) {
    CallBody call(String method) {
        return Operations.of(type, object, method, number);
    }

    @Override
    public String toString() {
        return "lease " + number + " of " + type + " '" + object + "'";
    }
}
