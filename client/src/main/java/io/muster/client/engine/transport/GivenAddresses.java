package io.muster.client.engine.transport;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The addresses that a client was given, and the cluster's id if any was written as {@code ID@HOST:PORT}. */
public record GivenAddresses(@Nullable String clusterId, List<String> addresses) {
    public static GivenAddresses parse(List<String> written) {
        if (written.isEmpty()) {
            throw new IllegalArgumentException("a client needs the address of at least one node");
        }
        String clusterId = null;
        List<String> addresses = new ArrayList<>();
        for (String each : written) {
            String address = each.strip();
            int at = address.lastIndexOf('@');
            if (at == 0) {
                throw new IllegalArgumentException("the cluster's id is missing before the @ of '" + address + "'");
            } else if (at > 0) {
                clusterId = agreed(clusterId, address.substring(0, at));
            }
            addresses.add(address.substring(at + 1));
        }
        return new GivenAddresses(clusterId, List.copyOf(addresses));
    }

    /** With the id that a token gives. */
    public GivenAddresses in(String cluster) {
        return new GivenAddresses(agreed(clusterId, cluster), addresses);
    }

    /** As {@link #parse} takes them, each with the id if there is one. */
    public List<String> withId() {
        return addresses.stream()
                .map(address -> clusterId == null ? address : clusterId + "@" + address)
                .toList();
    }

    private static String agreed(@Nullable String known, String other) {
        if (known != null && !known.equals(other)) {
            throw new IllegalArgumentException("a client has one cluster, but was given " + known + " and " + other);
        }
        return other;
    }
}
