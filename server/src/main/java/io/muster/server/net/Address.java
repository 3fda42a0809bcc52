package io.muster.server.net;

import io.muster.protocol.net.HostResolver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and a port, written {@code HOST:PORT} or {@code [IPV6]:PORT}. */
public record Address(String host, int port) {
    public static final int MAX_PORT = 65_535;

    private static final Pattern FORM = Pattern.compile("([\\w.-]{1,253}|\\[[\\w:.%]{2,64}]):(\\d{1,5})");

    public Address {
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException("port " + port + " is not between 1 and " + MAX_PORT);
        }
    }

    public static Address parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not an address of the form HOST:PORT");
        }
        return new Address(parts.group(1), Integer.parseInt(parts.group(2)));
    }

    /** In numbers, so that it stands for this place only. */
    public static Address of(InetSocketAddress place) {
        String host = place.getAddress().getHostAddress();
        return new Address(host.contains(":") ? "[" + host + "]" : host, place.getPort());
    }

    public Address withPort(int other) {
        return new Address(host, other);
    }

    /** Looks the host up, which may block. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    /** Every place that the host stands for, in random order, as {@link HostResolver#lookUp} finds them. Empty if none. */
    public CompletableFuture<List<InetSocketAddress>> lookUp(Duration patience) {
        return HostResolver.SYSTEM
                .lookUp(host, patience)
                .exceptionally(_ -> List.of())
                .thenApply(hosts -> hosts.stream()
                        .map(each -> new InetSocketAddress(each, port))
                        .toList());
    }

    /** Throws if this machine could not listen here just now. */
    public void checkFree() throws IOException {
        try (ServerSocket probe = new ServerSocket()) {
            probe.bind(resolve());
        }
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
