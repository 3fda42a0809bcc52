package io.muster.state.compat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.compat.LogRules;
import io.muster.objects.compat.OldCheckpoints;
import io.muster.objects.simple.LiveCheckpoint;
import io.muster.protocol.CallHeader;
import io.muster.state.compat.evidence.HalfDoneWorkers;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** Tells {@link HalfDoneWorkers} what one group holds of a namespace. It visits every object. */
public final class OldWorkerSurvey {
    private static final String CHECKPOINT_PREFIX = new String(Client.checkpointOf(new byte[0]), UTF_8);

    private OldWorkerSurvey() {}

    public static void of(NamespaceState space, ToLongFunction<byte[]> savedFloor, HalfDoneWorkers workers) {
        space.clients.table.forEach((client, _) -> {
            long uncovered = highestRefusedRank(space.clients, client);
            if (uncovered >= 0) {
                workers.noteRecords(space.generation, new String(client.name, UTF_8), uncovered);
            }
        });
        space.objects.forEach((object, _) -> {
            if (object.live instanceof LiveCheckpoint) {
                String name = new String(object.name, UTF_8);
                if (name.startsWith(CHECKPOINT_PREFIX)) {
                    String worker = name.substring(CHECKPOINT_PREFIX.length());
                    workers.noteCheckpoint(
                            space.generation, worker, rankOf(savedFloor.applyAsLong(worker.getBytes(UTF_8))));
                }
            }
        });
    }

    /** Orders checkpoints by how much they cover: none, then those of release 0.1.0, and then those of later ones. */
    private static long rankOf(long floor) {
        if (floor > OldCheckpoints.FIRST_RELEASE) {
            return floor - OldCheckpoints.FIRST_RELEASE;
        }
        return floor == 0 ? 0 : floor + OldCheckpoints.FIRST_RELEASE;
    }

    /** Of a checkpoint from which this group would refuse the worker's run, or -1. */
    private static long highestRefusedRank(Clients clients, Client client) {
        boolean isOldWorker =
                client instanceof PositionalClient || client == clients.find(CallHeader.NAMED_V1, client.name);
        if (!isOldWorker) {
            return -1;
        }

        long ofFirstRelease =
                OldCheckpoints.FIRST_RELEASE + Math.max(1, OldWorkers.lastNumberOfFirstRelease(clients, client.name));
        return LongStream.of(
                        client.stamp + 1,
                        client.floor(),
                        client.floor() - 1,
                        ofFirstRelease,
                        2 * OldCheckpoints.FIRST_RELEASE - 1,
                        0)
                .filter(floor -> floor >= 0 && OldWorkers.areBeyond(clients, client.name, floor, LogRules.CURRENT))
                .map(OldWorkerSurvey::rankOf)
                .max()
                .orElse(-1);
    }
}
