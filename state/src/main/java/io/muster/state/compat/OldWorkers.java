package io.muster.state.compat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.compat.OldCheckpoints;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.Envelope;
import io.muster.state.records.ResultPool;
import org.jspecify.annotations.Nullable;

/**
 * The workers of releases up to 0.4.0. Their records hold only hashes, and cannot be put in one series. So a worker carries
 * over only if its checkpoint covers them all, or a rerun would make their changes again.
 */
public final class OldWorkers {
    private OldWorkers() {}

    public static byte[] refusal(String name) {
        return Status.EXPIRED.result("client '" + name + "' made calls after its last checkpoint under an earlier "
                + "release, which numbered them in another way: start the work again in a new namespace");
    }

    /** False only if no name here has any such record. */
    public static boolean mayBeAmong(Clients clients) {
        return clients.mayHave(CallHeader.POSITIONAL)
                || clients.mayHave(CallHeader.NAMED_V1)
                || clients.mayHave(CallHeader.NAMED);
    }

    /** Whether the name has records here that an old checkpoint with this floor, or 0 for none, does not cover. */
    public static boolean haveRecordsBeyond(Clients clients, byte[] name, long floor) {
        if (floor == 0
                && (clients.find(CallHeader.NAMED_V1, name) != null || clients.find(CallHeader.NAMED, name) != null)) {
            return true; // A chosen number then stood for the program's change with that number.
        }
        PositionalClient old = PositionalClient.among(clients, name);
        return old != null && (old.floor() < floor ? old.wentPast(floor) : old.recordCount() > 0);
    }

    /** The same, or whether {@link #restoreFloor} has freed such records. */
    public static boolean areBeyond(Clients clients, byte[] name, long floor, LogRules rules) {
        boolean isOfFirstRelease = floor > OldCheckpoints.FIRST_RELEASE && rules.heedsCheckpointsOfFirstRelease();
        PositionalClient old = PositionalClient.among(clients, name);
        if (isOfFirstRelease) {
            return (old != null && (old.recordCount() > 0 || old.floor() > 1))
                    || lastNumberOfFirstRelease(clients, name) >= floor - OldCheckpoints.FIRST_RELEASE;
        }
        return haveRecordsBeyond(clients, name, floor)
                || (rules.heedsOldWorkersFloors() && old != null && old.floor() > Math.max(1, floor));
    }

    /** The highest that the name is known here to have used in the series of release 0.1.0, which chosen numbers shared. */
    static long lastNumberOfFirstRelease(Clients clients, byte[] name) {
        return Math.max(
                lastNumberOf(clients.find(CallHeader.NAMED_V1, name)),
                lastNumberOf(clients.find(CallHeader.NAMED, name)));
    }

    private static long lastNumberOf(@Nullable Client client) {
        if (client == null) {
            return 0;
        }

        long last = Math.max(0, client.floor() - 1);
        CallRecord record = new CallRecord();
        long[] cells = client.copyRecords();
        for (int at = 0; at < cells.length; at += CallRecord.CELLS) {
            record.readFrom(cells, at);
            last = Math.max(last, record.sequence);
        }
        return last;
    }

    /** As {@link Client#of}, for any kind that a snapshot or a backup may hold. */
    public static Client clientOf(int kind, byte[] name, ResultPool results) {
        return kind == CallHeader.POSITIONAL ? new PositionalClient(name, results) : Client.of(kind, name, results);
    }

    /** For a chosen number that has no record: the old worker that has its change's, which is then copied out. */
    public static @Nullable Client findChosenNumber(Clients clients, Envelope envelope, CallRecord found) {
        return SharedNumbers.findRecord(clients, envelope, found);
    }

    /** Why a chosen number that an old worker may have used must not run, or null if it may. */
    public static byte @Nullable [] refusalOfChosenNumber(Clients clients, Envelope envelope, CallRecord scratch) {
        return SharedNumbers.refusal(clients, envelope, scratch);
    }

    /** Takes in a positional client's floor and stamp, as a backup's group for a range of slots had them. */
    public static void restoreFloor(Client client, long floor, long stamp, int fromSlot, int toSlot, LogRules rules) {
        client.stamp = Math.max(client.stamp, stamp);
        if (floor < client.floor() && rules.restoresOnlyRecordsSinceCheckpoints()) {
            // That group had not heard of the checkpoint. If a run went past it there, calls under its floor
            // were refused, and must stay so, or that run's changes would be made again.
            ((PositionalClient) client).freeRecordsIn(fromSlot, toSlot);
            client.raiseFloor(stamp + 2);
        }
    }

    /** Frees the records that an old checkpoint covers, unless a run went past it. */
    public static boolean raiseFloor(Clients clients, byte[] name, long floor) {
        PositionalClient old = PositionalClient.among(clients, name);
        if (old == null || old.wentPast(floor)) {
            return false;
        }
        clients.heardOfCheckpoint(old, floor);
        return true;
    }
}
