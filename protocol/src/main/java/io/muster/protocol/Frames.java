package io.muster.protocol;

/**
 * The frames between a client and a node. Each is a 32-bit length of what follows, a type byte and a body. A result
 * is a {@link Status} code followed by a value or a message.
 */
public final class Frames {
    /** The number with which clients and nodes greet, so that the previous release takes them. They append the highest that they speak. */
    public static final int VERSION = Versions.PREVIOUS;

    /** "MSTR". */
    public static final int MAGIC = 0x5254534D;

    /** The longest first frame, so that bytes of another protocol are refused at once. */
    public static final int MAX_HELLO_BYTES = 4096;

    /** Client, first: i32 magic, varint version, text token, and since version 7 the varint highest version that it speaks. */
    public static final int HELLO = 1;

    /**
     * Node: varint version, text cluster id, two i64 of a fresh client id, varint cluster time, varint count and that
     * many texts: the addresses of an even sample of the nodes, which may include this one. Then comes a text: its own address,
     * and from release 0.7.0 on the varint highest version that it speaks. The first version is the one that the hello began with.
     */
    public static final int WELCOME = 2;

    /** Node, before it closes the connection: a result that says why. */
    public static final int GOODBYE = 3;

    /** Client: varint request id, then a call as {@link CallView} reads it. */
    public static final int CALL = 4;

    /** Node: varint request id, varint cluster time, result. */
    public static final int REPLY = 5;

    /** Client: empty. */
    public static final int PING = 6;

    /** Node: varint cluster time, and a byte that is 1 if the client's calls are in a line that is moving. */
    public static final int PONG = 7;

    /** Node: addresses as in a welcome, or nothing. It is stopping or cut off, so the client should move to another node. */
    public static final int MOVE_ON = 8;

    /** Another node, first: what follows is the protocol between nodes. */
    public static final int PEER_HELLO = 9;

    /**
     * Client: varint request id, then calls, each after its 32-bit length. The node begins each when the one before has
     * succeeded, and sends a reply for each that it begins.
     */
    public static final int CHAIN = 10;

    /** Client: varint length of a bulk frame, which it will send after {@link #ROOM}. Its small frames can pass meanwhile. */
    public static final int ROOM_WANTED = 11;

    /** Node: empty, or if the client asked for more, the varint length of the longest frame that it could ever take. */
    public static final int ROOM = 12;

    /** Node: varint request id, varint place, result. It ends one of a chain's calls that run side by side. */
    public static final int PART = 13;

    /** Set in the length of a chain's call that runs side by side with the next. */
    public static final int BESIDE_NEXT = 1 << 31;

    /** A founder, first and empty: asks how things stand. The answer has the same type, and the connection ends. */
    public static final int FOUNDING = 14;

    /** Client: empty. */
    public static final int ROUTES_WANTED = 15;

    /**
     * Node: varint count and that many addresses, then a varint count of ranges of slots. Each is its varint start and the
     * varint place of its primary's address, which is past the last if there is none.
     */
    public static final int ROUTES = 16;

    /** Client: empty. This connection is beside its home, and only for calls that the node offers to take. */
    public static final int SHORTCUT = 17;

    /** Node, on a shortcut: varint count and that many rising varints, where the offered ranges of slots start and end. */
    public static final int OFFER = 18;

    /** Client: empty. It asks for {@link #REACHED}. */
    public static final int ERAS_WANTED = 20;

    /**
     * Node: the entries that results rest on, up to the next such frame. Each is twice a label as a varint, and a varint index. If
     * 1 is added to the first, an {@code EraRange} comes between them, for which the label stands from then on.
     */
    public static final int REACHED = 21;

    /** Client: varint namespace, then an {@code EraQuestion}. If something is lost, the answer is a goodbye. */
    public static final int ERA_QUESTION = 22;

    /** Node: the two eras of a question, and the varint index at which the earlier ended. */
    public static final int ERA_END = 23;

    /** Client: varint count and that many addresses. The node answers alike, with those that were never a member's. */
    public static final int ADDRESSES = 24;

    /** Client: the 16 bytes of the id that its next connection's welcome gave. The node sends the frame back. */
    public static final int ECHO = 25;

    /** Client: varint length of a call or chain that is longer than {@link #ROOM} allows, then that frame's start. It is refused. */
    public static final int START = 26;

    /** Enough for any call's header and names. */
    public static final int START_BYTES = 16 << 10;

    /** From a node: the address of another with fewer clients, as text. The client may move there when it suits. */
    public static final int INVITATION = 30;

    public static final int ERA_LABELS = 1024;

    /** A welcome lists this many nodes, unless the cluster has fewer. */
    public static final int ADDRESSES_LISTED = 8;

    /** A frame of this length or more is bulk. That leaves out a chain of a few small calls. */
    public static final int BULK_BYTES = 3 * Payload.BULK_BYTES;

    private Frames() {}

    /** Starts a frame; pass the result to {@link ByteWriter#endSection} after writing the body. */
    public static int begin(ByteWriter out, int type) {
        int begun = out.beginSection();
        out.u8(type);
        return begun;
    }

    /** Ends a frame whose last so many bytes are still to follow. */
    public static ByteWriter endBefore(int laterBytes, ByteWriter out, int begun) {
        LittleEndian.putInt(out.array(), begun, out.size() - begun - Integer.BYTES + laterBytes);
        return out;
    }
}
