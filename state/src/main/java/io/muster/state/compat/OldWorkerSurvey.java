package io.muster.state.compat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.simple.LiveCheckpoint;
import io.muster.state.compat.evidence.HalfDoneWorkers;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.records.Client;
import java.util.function.ToLongFunction;

/** Tells {@link HalfDoneWorkers} what one group holds of a namespace. It visits every object. */
public final class OldWorkerSurvey {
    private static final String CHECKPOINT_PREFIX = new String(Client.checkpointOf(new byte[0]), UTF_8);

    private OldWorkerSurvey() {}

    public static void of(NamespaceState space, ToLongFunction<byte[]> savedFloor, HalfDoneWorkers workers) {
        space.clients.table.forEach((client, _) -> {
            if (client instanceof PositionalClient old && client.recordCount() > 0) {
                long uncovered = old.wentPast(client.floor() + 1) ? client.stamp + 1 : client.floor();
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
}
