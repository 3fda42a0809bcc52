package io.muster.client.net;

import io.muster.protocol.Secrets;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** A node's address, taken apart. An IPv6 host is written in brackets, and kept without them. */
record Endpoint(String host, int port) {
    static Endpoint parse(String address) {
        int colon = address.lastIndexOf(':');
        String host = address.substring(0, Math.max(colon, 0));
        boolean bracketed = host.startsWith("[") && host.endsWith("]");
        int port = port(address.substring(colon + 1));
        if (host.isEmpty() || host.contains("/") || (host.contains(":") && !bracketed) || port < 1 || port > 0xFFFF) {
            throw new IllegalArgumentException("an address must be HOST:PORT, not '" + Secrets.hiddenIn(address) + "'");
        }
        return new Endpoint(bracketed ? host.substring(1, host.length() - 1) : host, port);
    }

    /** Whether resolving needs no look-up, and so cannot block. */
    boolean isNumeric() {
        return host.contains(":") || host.chars().allMatch(c -> c == '.' || Character.isDigit(c));
    }

    /** The same port at one of the host's addresses, as text that {@link #parse} takes. */
    String at(InetAddress address) {
        String numeric = address.getHostAddress();
        return (numeric.contains(":") ? "[" + numeric + "]" : numeric) + ":" + port;
    }

    InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    private static int port(String digits) {
        try {
            return Integer.parseInt(digits);
        } catch (NumberFormatException e) {
            return -1;
        }
    }
}
