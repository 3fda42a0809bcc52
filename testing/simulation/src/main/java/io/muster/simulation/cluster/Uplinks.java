package io.muster.simulation.cluster;

import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import java.util.HashMap;
import java.util.Map;

/**
 * What each machine can send and receive, over all its links together. Packets of one lane queue behind each other, and
 * the others pass bulk ones, as they nearly do when TCP shares a link among connections.
 */
public final class Uplinks {
    private final Map<Integer, Direction> sent = new HashMap<>();
    private final Map<Integer, Direction> received = new HashMap<>();
    private double nanosPerByte;

    private final class Direction {
        private long bytes;
        private long smallFreeAt;
        private long bulkFreeAt;

        long carry(int length, Lane lane, long now) {
            long nanos = (long) (length * nanosPerByte);
            bytes += length;
            bulkFreeAt = Math.max(now, bulkFreeAt) + nanos;
            if (lane == Lane.BULK) {
                return bulkFreeAt;
            }
            smallFreeAt = Math.max(now, smallFreeAt) + nanos;
            return smallFreeAt;
        }
    }

    /** From now on, every machine sends only so much, and receives only so much. */
    public void limit(long bytesPerSecond) {
        nanosPerByte = (double) SECOND / bytesPerSecond;
    }

    /** Sent and received together, since the machine was made. */
    public long bytesMovedBy(Machine machine) {
        return of(sent, machine).bytes + of(received, machine).bytes;
    }

    /** What has yet to pass the machine's own end. */
    long backlogBytesOf(Machine machine, long now) {
        return areLimited() ? (long) (Math.max(0, of(sent, machine).bulkFreeAt - now) / nanosPerByte) : 0;
    }

    boolean areLimited() {
        return nanosPerByte > 0;
    }

    /** Returns when the packet has passed both machines' ends. */
    long carry(Packet packet, long now) {
        int length = packet.bytes() == null ? 0 : packet.bytes().length;
        return Math.max(
                of(sent, packet.from()).carry(length, packet.lane(), now),
                of(received, packet.to()).carry(length, packet.lane(), now));
    }

    private Direction of(Map<Integer, Direction> directions, Machine machine) {
        return directions.computeIfAbsent(machine.index(), _ -> new Direction());
    }
}
