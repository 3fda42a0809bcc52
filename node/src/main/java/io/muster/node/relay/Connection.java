package io.muster.node.relay;

import io.muster.node.bulk.BulkLimits;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.eras.EraRange;
import org.jspecify.annotations.Nullable;

/** A client's connection, as its relay sees it. Used on the relay's thread. */
public interface Connection {
    /** Sends whole frames without blocking. The bytes are copied before this returns. */
    void send(byte[] frames, int length);

    /** The same, where the last frame ends with a long result. Its array never changes, and others may be sent it too. */
    default void send(ByteWriter head, ByteReader result) {
        head.raw(result);
        send(head.array(), head.size());
    }

    /** False while the client is behind with its reading, or the node has no memory to hold this much for it. */
    default boolean hasRoomFor(int bytes) {
        return true;
    }

    default BulkLimits limits() {
        return BulkLimits.NONE;
    }

    /** Returns whether the heap may take a call of this length, which the client has yet to send. */
    default boolean tryAdmit(int bytes) {
        return true;
    }

    /** Whether some of what was sent has yet to be taken by the socket. */
    default boolean isBehind() {
        return false;
    }

    /** Whether the node had descriptors to spare when it took this connection. */
    default boolean isAffordable() {
        return true;
    }

    /** The client is about to be told that it may send a bulk frame. */
    default void onBulkInvited() {}

    /** The relay has no room for more. The array of an unfinished bulk frame must be asked for again. */
    default void pause() {}

    /** The relay has taken all its frames. */
    default void resume() {}

    /** For a trusted connection, which cannot move: this node cannot get its call through, though another might. */
    default void onStuck() {}

    /** For a connection of the node's own: where the result that is sent next came from. */
    default void onSource(EraRange range, long index) {}

    /** The {@code HOST:PORT} at which it arrived, if it came from this machine by the loopback interface. */
    default @Nullable String loopbackAddress() {
        return null;
    }

    /** Where it comes from, for the log. */
    default String source() {
        return "this machine";
    }

    /** Loads what lies so many pointers away, of all that a write will use. The result means nothing. */
    default long touch(int depth) {
        return 0;
    }

    /** Closes once what was sent has been written. */
    void close();

    /** How much has come of a frame that is still arriving, or 0. */
    default int unfinishedFrameBytes() {
        return 0;
    }
}
