package io.muster.node.relay;

/** A client's connection, as its relay sees it. Used on the relay's thread. */
public interface Connection {
    /** Sends whole frames without blocking. The bytes are copied before this returns. */
    void send(byte[] frames, int length);

    /** Closes once what was sent has been written. */
    void close();
}
