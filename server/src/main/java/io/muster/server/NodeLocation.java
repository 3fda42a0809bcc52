package io.muster.server;

import io.muster.placement.map.Member;
import io.muster.server.net.Address;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How others reach a node, and what it may fail together with. What is null gets its default in {@link #asMember}.
 *
 * @param resp its Redis port
 * @param http its HTTP port
 */
public record NodeLocation(
        Address address,
        @Nullable Integer resp,
        @Nullable Integer http,
        @Nullable String zone,
        @Nullable String machine) {
    static final int NO_PORT = 0;

    private static final int RESP_OFFSET = 1000;
    private static final int HTTP_OFFSET = 2000;

    /** A space that nobody can see must not make another zone or machine. */
    public NodeLocation {
        zone = zone == null ? null : zone.strip();
        machine = machine == null ? null : machine.strip();
    }

    public static NodeLocation of(Address address, @Nullable String zone) {
        return new NodeLocation(address, null, null, zone, null);
    }

    /** The node's record in the directory. Unless it is told another zone, it stays in the one it had. */
    Member asMember(int id, @Nullable Member before) {
        return Member.of(
                id,
                address.toString(),
                describe(respPort()),
                describe(httpPort()),
                Objects.requireNonNullElse(zone, before == null ? "" : before.zone()),
                Objects.requireNonNullElse(machine, address.host()));
    }

    public int respPort() {
        return sidePort(resp, RESP_OFFSET);
    }

    public int httpPort() {
        return sidePort(http, HTTP_OFFSET);
    }

    private String describe(int port) {
        return port == NO_PORT ? "" : address.withPort(port).toString();
    }

    private int sidePort(@Nullable Integer given, int offset) {
        int port = Objects.requireNonNullElse(given, address.port() + offset);
        return port > Address.MAX_PORT ? NO_PORT : port;
    }
}
