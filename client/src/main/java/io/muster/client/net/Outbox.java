package io.muster.client.net;

import io.muster.client.engine.calls.SplicedBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/** Frames that a socket has not taken yet. They are linked, as a queue's array would be cold at every call. */
final class Outbox {
    private @Nullable Node first;
    private @Nullable Node last;
    private int takenOfFirst;
    private long bytes;

    private static final class Node {
        final SplicedBytes frame;

        @Nullable
        Node next;

        Node(SplicedBytes frame) {
            this.frame = frame;
        }
    }

    long bytes() {
        return bytes;
    }

    boolean isEmpty() {
        return bytes == 0;
    }

    void add(SplicedBytes frame) {
        Node node = new Node(frame);
        append(node, node, frame.length());
    }

    /** Empties the other, of which nothing has been removed. */
    void takeAll(Outbox other) {
        if (other.first != null) {
            append(other.first, other.last, other.bytes);
            other.first = other.last = null;
            other.bytes = 0;
        }
    }

    /** Writes through the buffer until the socket is full, and says whether it is. */
    boolean writeTo(SocketChannel socket, ByteBuffer buffer) throws IOException {
        while (!isEmpty()) {
            remove(socket.write(peek(buffer.clear())));
            if (buffer.hasRemaining()) {
                return true;
            }
        }
        return false;
    }

    /** Fills the buffer with as many of the next bytes as fit, ready for reading, without removing them. */
    ByteBuffer peek(ByteBuffer buffer) {
        int offset = takenOfFirst;
        for (Node node = first; node != null && buffer.hasRemaining(); node = node.next) {
            node.frame.copyTo(buffer, offset);
            offset = 0;
        }
        return buffer.flip();
    }

    void remove(int count) {
        bytes -= count;
        takenOfFirst += count;
        while (first != null && takenOfFirst >= first.frame.length()) {
            Node taken = first;
            takenOfFirst -= taken.frame.length();
            first = taken.next;
            taken.next = null; // Or one that the collector has promoted would keep all later ones alive.
        }
        last = first == null ? null : last;
    }

    private void append(Node head, @Nullable Node tail, long addedBytes) {
        if (last == null) {
            first = head;
        } else {
            last.next = head;
        }
        last = tail;
        bytes += addedBytes;
    }
}
