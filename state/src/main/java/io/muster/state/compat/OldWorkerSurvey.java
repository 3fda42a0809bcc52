package io.muster.state.compat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.compat.LogRules;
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
            long uncovered = highestRefusedFloor(space.clients, client);
            if (uncovered >= 0) {
                workers.noteRecords(space.generation, new String(client.name, UTF_8), uncovered);
            }
        });
        space.objects.forEach((object, _) -> {
            if (object.live instanceof LiveCheckpoint) {
                String name = new String(object.name, UTF_8);
                if (name.startsWith(CHECKPOINT_PREFIX)) {
                    String worker = name.substring(CHECKPOINT_PREFIX.length());
                    workers.noteCheckpoint(space.generation, worker, savedFloor.applyAsLong(worker.getBytes(UTF_8)));
                }
            }
        });
    }

    /** Of a checkpoint from which this group would refuse the worker's run, or -1. */
    private static long highestRefusedFloor(Clients clients, Client client) {
        boolean isOldWorker =
                client instanceof PositionalClient || client == clients.find(CallHeader.NAMED_V1, client.name);
        return LongStream.of(client.stamp + 1, client.floor(), client.floor() - 1, 0)
                .filter(floor -> isOldWorker && OldWorkers.areBeyond(clients, client.name, floor, LogRules.CURRENT))
                .max()
                .orElse(-1);
    }
}
