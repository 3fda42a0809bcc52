package io.muster.node.bulk;

/** A client's connection, as its {@link Inlet} sees it. */
public interface BulkSender {
    BulkLimits limits();

    /** Tells the client to send the frame that it has asked about. */
    void sendRoom();

    /** Stops reading, and lets go of the array of a bulk frame that is unfinished. */
    void pause();

    void resume();

    /** Tells a client that is not being read from that its node is alive. */
    void reassure();

    /** How much has come of a frame that is still arriving, or 0. */
    int unfinishedFrameBytes();

    /** Returns whether the heap may take so many bytes, which the client has yet to send. */
    boolean tryAdmit(int bytes);

    /** A whole frame's turn has come. Unless the array is {@code owned}, it is used again after this returns. */
    void onBulk(byte[] frame, int length, boolean owned);

    /** Ends the connection of a client that has stopped in the middle of a frame. */
    void hangUp();
}
