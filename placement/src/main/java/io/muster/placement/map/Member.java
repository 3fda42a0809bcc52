package io.muster.placement.map;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A node as the directory knows it. Text that the node does not have is empty.
 *
 * @param id never reused within a cluster
 * @param changedAt the version of the map in which this entry last changed
 * @param firstEpoch where the node last started over, or 0: a folder that has not got that far is an old copy
 * @param formerAddresses where it was before its last few moves, the latest first
 * @param lagMillis by how much its round trips are longer than others', if it stands aside as slow; or 0
 * @param keepsOutvotedCopy whether its folder had a replica that an audit outvoted, when it last said, or its peers have seen
 *     one outvoted since
 */
public record Member(
        int id,
        String address,
        String resp,
        String http,
        String zone,
        String machine,
        State state,
        long changedAt,
        long firstEpoch,
        List<String> formerAddresses,
        Aside aside,
        int lagMillis,
        boolean keepsOutvotedCopy) {
    public static final int MAX_ID = (1 << 22) - 1;
    private static final int MAX_TEXT_LENGTH = 300;
    private static final int FORMER_ADDRESSES_KEPT = 8;
    private static final Pattern SPACE = Pattern.compile(" ");

    /** Set in the written id if the first epoch and former addresses follow. Formats 1 and 2 never have it. */
    private static final int HAS_PAST = MAX_ID + 1;

    /** Likewise, for a member that is set aside. */
    private static final int IS_ASIDE = HAS_PAST << 1;

    private static final int KEEPS_OUTVOTED_COPY = IS_ASIDE << 1;

    /** Whether a member leaves its primaries and clients to the others, and why. It keeps its replicas. */
    public enum Aside {
        NO("takes primaries and clients again"),
        CORDONED("is cordoned, so it takes no primaries or clients until `muster cordon --cancel`"),
        SLOW_NETWORK("is slow, so it gives up its primaries and clients. Look for delay, lost packets or a thin link"),
        SLOW_PROCESS("is slow, so it gives up its primaries and clients. Its process keeps stalling: look for a starved"
                + " processor, swapping or long collections");

        /** To follow the node's name. */
        public final String description;

        Aside(String description) {
            this.description = description;
        }

        public boolean isSlow() {
            return this == SLOW_NETWORK || this == SLOW_PROCESS;
        }
    }

    public enum State {
        ACTIVE,
        /** Its replicas are moving away, after which it is removed. */
        DRAINING,
        /** Given up for dead. It becomes active again if it comes back. */
        DEAD,
        /** Gone for good, and listed only so that it can be told. */
        REMOVED
    }

    public Member {
        if (id < 0 || id > MAX_ID) {
            throw new IllegalArgumentException("a node's id must be from 0 to " + MAX_ID + ", not " + id);
        }
        if (address.isEmpty()) {
            throw new IllegalArgumentException("a node needs an address");
        }
        if (Stream.of(address, resp, http, zone, machine).anyMatch(text -> text.length() > MAX_TEXT_LENGTH)) {
            throw new IllegalArgumentException(
                    "a node's addresses, zone and machine may have " + MAX_TEXT_LENGTH + " characters each");
        }
    }

    /** A node as it describes itself. */
    public static Member of(int id, String address, String resp, String http, String zone, String machine) {
        return new Member(id, address, resp, http, zone, machine, State.ACTIVE, 0, 0, List.of(), Aside.NO, 0, false);
    }

    /** Whether the node is expected to be running. */
    public boolean isLive() {
        return state == State.ACTIVE || state == State.DRAINING;
    }

    /** Whether its own findings decide if it stands aside. A cordon is the operator's alone. */
    public boolean judgesItself() {
        return isLive() && aside != Aside.CORDONED;
    }

    /** This node's addresses, zone and machine under another standing. */
    Member as(int newId, State newState, long version) {
        return new Member(
                newId,
                address,
                resp,
                http,
                zone,
                machine,
                newState,
                version,
                firstEpoch,
                formerAddresses,
                aside,
                lagMillis,
                keepsOutvotedCopy);
    }

    Member setAside(Aside why, int newLagMillis, long version) {
        return new Member(
                id,
                address,
                resp,
                http,
                zone,
                machine,
                state,
                version,
                firstEpoch,
                formerAddresses,
                why,
                newLagMillis,
                keepsOutvotedCopy);
    }

    Member at(String newAddress) {
        return new Member(
                id,
                newAddress,
                resp,
                http,
                zone,
                machine,
                state,
                changedAt,
                firstEpoch,
                formerAddresses,
                aside,
                lagMillis,
                keepsOutvotedCopy);
    }

    public Member keepingOutvotedCopy(boolean keeps) {
        return new Member(
                id,
                address,
                resp,
                http,
                zone,
                machine,
                state,
                changedAt,
                firstEpoch,
                formerAddresses,
                aside,
                lagMillis,
                keeps);
    }

    /** These details in place of that entry, which passes on what it knows of the node's past. */
    public Member replacing(Member entry, long knownFirstEpoch) {
        return new Member(
                entry.id,
                address,
                resp,
                http,
                zone,
                machine,
                entry.state,
                entry.changedAt,
                Math.max(entry.firstEpoch, knownFirstEpoch),
                Stream.concat(Stream.of(entry.address), entry.formerAddresses.stream())
                        .filter(former -> !former.equals(address))
                        .limit(FORMER_ADDRESSES_KEPT)
                        .toList(),
                entry.aside,
                entry.lagMillis,
                keepsOutvotedCopy);
    }

    /** Where it was before it last moved, and may have left a folder behind. */
    public String formerAddress() {
        return formerAddresses.isEmpty() ? "" : formerAddresses.getFirst();
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter();
        write(out);
        return out.toArray();
    }

    public void write(ByteWriter out) {
        boolean hasPast = firstEpoch > 0 || !formerAddresses.isEmpty();
        out.varint(id
                        | (hasPast ? HAS_PAST : 0)
                        | (aside == Aside.NO ? 0 : IS_ASIDE)
                        | (keepsOutvotedCopy ? KEEPS_OUTVOTED_COPY : 0))
                .text(address)
                .text(resp)
                .text(http)
                .text(zone)
                .text(machine);
        out.text(state.name()).varint(changedAt);
        if (hasPast) {
            out.varint(firstEpoch).text(String.join(" ", formerAddresses));
        }
        if (aside != Aside.NO) {
            out.text(aside.name()).varint(lagMillis);
        }
    }

    public static Member read(ByteReader in) {
        int id = in.natural();
        boolean hasPast = (id & HAS_PAST) != 0;
        boolean isAside = (id & IS_ASIDE) != 0;
        try {
            return new Member(
                    id & ~(HAS_PAST | IS_ASIDE | KEEPS_OUTVOTED_COPY),
                    in.text(),
                    in.text(),
                    in.text(),
                    in.text(),
                    in.text(),
                    State.valueOf(in.text()),
                    in.varint(),
                    hasPast ? in.varint() : 0,
                    hasPast
                            ? SPACE.splitAsStream(in.text())
                                    .filter(each -> !each.isEmpty())
                                    .toList()
                            : List.of(),
                    isAside ? Aside.valueOf(in.text()) : Aside.NO,
                    isAside ? in.natural() : 0,
                    (id & KEEPS_OUTVOTED_COPY) != 0);
        } catch (IllegalArgumentException e) {
            throw new MalformedException(String.valueOf(e.getMessage()));
        }
    }
}
