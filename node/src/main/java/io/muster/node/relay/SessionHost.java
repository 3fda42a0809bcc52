package io.muster.node.relay;

import io.muster.node.bulk.Inlets;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** What a session needs of its relay. */
interface SessionHost {
    /** Takes a frame from its type byte on, or throws {@link io.muster.protocol.MalformedException}. */
    void onFrame(Session session, byte[] bytes, int offset, int length, boolean owned);

    /** The same for the start of a frame that is too large for this node's heap. */
    void onOversizeFrame(Session session, ByteReader start, int length);

    void onClosed(Session session);

    /** Comes before that, if the node neither closed the connection nor asked its client to leave. */
    void onClosedByClient(Session session);

    boolean isBulk(int frameLength);

    Inlets inlets();

    /** Whether groups have been answering the relay's calls. */
    boolean isMakingProgress();

    /** Lists the nodes that a client may move to. */
    void writeNodes(ByteWriter out);
}
