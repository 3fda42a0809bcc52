package io.muster.server.peer;

import io.muster.node.env.Lane;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Versions;
import io.muster.server.net.Address;

/**
 * The first frame each way on a link between nodes. Packets follow only after the answer, each as a 32-bit length and
 * its bytes. A packet of no bytes says that the sender is closing an idle link.
 *
 * @param address where the sender listens
 * @param highest the highest version that the sender speaks. The first number is an earlier one, which the previous release demands
 */
public record PeerHello(String clusterId, int from, int to, Lane lane, Address address, int highest) {
    public PeerHello(String clusterId, int from, int to, Lane lane, Address address) {
        this(clusterId, from, to, lane, address, Versions.CURRENT);
    }

    /** Reads a frame whose type is {@link Frames#PEER_HELLO}. */
    public static PeerHello decode(byte[] frame, int length) {
        ByteReader in = new ByteReader(frame, 0, length);
        if (in.u8() != Frames.PEER_HELLO || in.i32() != Frames.MAGIC) {
            throw new MalformedException("this is not Muster's protocol");
        }
        long version = in.varint();
        if (version < Versions.VERSION_6 || version > Versions.CURRENT) {
            throw mismatch(version);
        }
        Lane[] lanes = Lane.values();
        try {
            return new PeerHello(
                    in.text(),
                    in.natural(),
                    in.natural(),
                    lanes[in.upTo(lanes.length - 1)],
                    Address.parse(in.text()),
                    highestIn(in, version));
        } catch (IllegalArgumentException e) {
            throw new MalformedException("a node's address must be HOST:PORT");
        }
    }

    private static int highestIn(ByteReader in, long version) {
        int highest = in.hasMore() ? in.natural() : (int) version;
        if (highest < Versions.PREVIOUS) {
            throw mismatch(highest);
        }
        return highest;
    }

    private static MalformedException mismatch(long version) {
        return new MalformedException("one node speaks version " + Versions.CURRENT
                + " of the protocol between nodes, and the other version " + version
                + ": stop all nodes, and start them with the same release");
    }

    @SuppressWarnings("EnumOrdinal") // The lanes' order is part of this format.
    public byte[] encode() {
        ByteWriter out = new ByteWriter();
        int begun = Frames.begin(out, Frames.PEER_HELLO);
        out.i32(Frames.MAGIC)
                .varint(Frames.VERSION)
                .text(clusterId)
                .varint(from)
                .varint(to);
        out.varint(lane.ordinal()).text(address.toString()).varint(highest).endSection(begun);
        return out.toArray();
    }
}
