package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.node.wire.SystemCall;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client which of its addresses were never a member's own, and so may lead its fellows to another cluster. A node that
 * has just moved or joined is not yet in the map, and this node's copy may be old. So it names an address only if the directory
 * itself has lacked it twice, a while apart.
 */
public final class MemberAddresses {
    private static final SystemCall READ_MAP =
            new SystemCall(SystemTypes.CLUSTER, SystemTypes.CLUSTER_OBJECT, "map", List.of(), false);
    private static final String LOCALHOST = "localhost:";
    private static final int MOST_BYTES = 64 << 10;

    /** Twice the time for which a moved node lets others object, before it gives its new address. */
    private static final long PATIENCE_MILLIS = 3000;

    private static final long LOOK_EVERY_MILLIS = 50;

    private final RelayNode home;
    private final BatcherPort port;
    private final Sessions sessions;
    private final Session session;
    private final @Nullable String loopbackAddress;
    private final List<String> strangers = new ArrayList<>();
    private long nextLookAt;
    private long nextReadAt;
    private int mapsRead;

    MemberAddresses(RelayNode home, BatcherPort port, Sessions sessions, Session session) {
        this.home = home;
        this.port = port;
        this.sessions = sessions;
        this.session = session;
        loopbackAddress = session.beginAskingOfAddresses();
    }

    /** Takes the body of the client's frame. */
    void answer(ByteReader asked) {
        if (asked.remaining() > MOST_BYTES) {
            throw new MalformedException("addresses that take over " + MOST_BYTES + " bytes need the cluster's id");
        }
        for (int left = asked.count(); left > 0; left--) {
            strangers.add(asked.text());
        }
        if (look() >= 0) {
            port.poll(this::look);
        }
    }

    /** Returns the nanoseconds until the next look, or -1 once the client has its answer or has gone. */
    private long look() {
        long now = home.nowMillis();
        if (session.isClosed()) {
            return -1;
        } else if (now >= nextLookAt) {
            nextLookAt = now + LOOK_EVERY_MILLIS;
            drop(Stream.concat(home.memberAddresses().stream(), Stream.ofNullable(loopbackAddress)));
        }
        if (strangers.isEmpty() || mapsRead == 2) {
            session.sendFrame(Frames.ADDRESSES, out -> strangers.forEach(out.varint(strangers.size())::text));
            return -1;
        } else if (now >= nextReadAt) {
            nextReadAt = Long.MAX_VALUE;
            port.call(READ_MAP.write(new ByteWriter()), () -> sessions.tellToMoveOn(session), this::onMap);
        }
        return TimeUnit.MILLISECONDS.toNanos(nextLookAt - now);
    }

    private void onMap(byte[] result) {
        ByteReader in = new ByteReader(result);
        if (in.u8() == Status.OK.code() && Values.read(in) instanceof byte[] map) {
            mapsRead++;
            drop(addressesIn(ClusterMap.decode(map)));
        }
        nextReadAt = home.nowMillis() + PATIENCE_MILLIS;
    }

    /** Every address that a present or former member is known to have had. */
    public static Stream<String> addressesIn(ClusterMap map) {
        return map.membersAndRemoved().stream()
                .flatMap(member -> Stream.concat(Stream.of(member.address()), member.formerAddresses().stream()));
    }

    private void drop(Stream<String> members) {
        Set<String> own = members.flatMap(MemberAddresses::spellingsOf).collect(Collectors.toSet());
        strangers.removeIf(address -> spellingsOf(address).anyMatch(own::contains));
    }

    /** No other name is looked up, since a name server may give each worker another answer. */
    private static Stream<String> spellingsOf(String address) {
        String lower = address.toLowerCase(Locale.ROOT);
        return lower.startsWith(LOCALHOST)
                ? Stream.of("127.0.0.1:", "[::1]:").map(host -> host + lower.substring(LOCALHOST.length()))
                : Stream.of(lower);
    }
}
