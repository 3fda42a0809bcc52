package io.muster.objects.leases;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LeaseCalls;
import java.util.List;

/** A worker of a run, from its first request for calls until its lease ends. */
final class WorkerSeat {
    static final long NO_LIMIT = Long.MAX_VALUE;

    static final long NOT_WAITING = -1;

    private static final int HEAP_BYTES = 240;

    final long lease;
    final String worker;

    /** When its platform will end it, on the group's clock. */
    long endsAt = NO_LIMIT;

    /** Whether it has made no call yet, so that no other worker would have more time. */
    boolean isNew;

    /** Its parked request for calls. */
    long waiter = NOT_WAITING;

    /** The numbers of the calls that it has taken. Another worker may have ended some. */
    List<Long> held = List.of();

    long heldSince;

    /** The same moment in cluster time, which includes outages. */
    long heldSinceClusterTime;

    /** The cluster time of its last sign of life. */
    long billedUntil;

    WorkerSeat(long lease, String worker) {
        this.lease = lease;
        this.worker = worker;
    }

    static long heapBytesOf(String worker) {
        return HEAP_BYTES + 2L * worker.length();
    }

    static WorkerSeat read(ByteReader in) {
        WorkerSeat seat = new WorkerSeat(in.varint(), in.text());
        seat.endsAt = in.signed();
        seat.isNew = in.bool();
        seat.waiter = in.signed();
        seat.heldSince = in.signed();
        seat.heldSinceClusterTime = in.signed();
        seat.billedUntil = in.signed();
        seat.held = in.list(ByteReader::varint);
        return seat;
    }

    void write(ByteWriter out) {
        out.varint(lease).text(worker).signed(endsAt).bool(isNew).signed(waiter).signed(heldSince);
        out.signed(heldSinceClusterTime).signed(billedUntil).list(held, out::varint);
    }

    /** A silent worker counts for as long as its lease would last, since it may have gone during an outage. */
    long unbilledMillis(long clusterTime) {
        return Math.min(Math.max(0, clusterTime - billedUntil), LeaseCalls.TERM_MILLIS);
    }

    void shiftTimes(long millis) {
        heldSince += millis;
        endsAt = endsAt == NO_LIMIT ? NO_LIMIT : endsAt + millis;
    }
}
