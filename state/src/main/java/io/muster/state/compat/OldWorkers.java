package io.muster.state.compat;

import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;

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
        Client old = clients.find(CallHeader.POSITIONAL, name);
        return old != null && (old.floor() < floor ? old.wentPast(floor) : old.recordCount() > 0);
    }

    /** Frees the records that the checkpoint covers. */
    public static void freeRecordsBelow(Clients clients, byte[] name, long floor) {
        Client old = clients.find(CallHeader.POSITIONAL, name);
        if (old != null && old.floor() < floor) {
            clients.heardOfCheckpoint(old, floor);
        }
    }
}
