package io.muster.state.compat;

import io.muster.objects.core.Arguments;
import io.muster.objects.values.Refusal;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Two methods of {@code $range} in the logs of release 0.4.0. Before a checkpoint that followed {@code NO_ROOM}, a worker
 * called {@code fence NAME FLOOR BALLOT} in every group. That stopped its other runs' changes, and gave the changes recorded
 * under the floor, the group's end and its next ballot. A node whose call had met a fence for long called {@code $lift}.
 */
public final class Fences {
    public static final String LIFT_METHOD = "$lift";

    private static final String FENCE_METHOD = "fence";

    /** Longer than a live worker usually takes to save. If it takes longer, its checkpoint may fail. */
    private static final long PATIENCE_MILLIS = 3000;

    private final GroupNamespaces namespaces;
    private final ToLongBiFunction<Long, byte[]> savedFloors;
    private final BiPredicate<CallView, Long> admitsBytes;

    public Fences(
            GroupNamespaces namespaces,
            ToLongBiFunction<Long, byte[]> savedFloors,
            BiPredicate<CallView, Long> admitsBytes) {
        this.namespaces = namespaces;
        this.savedFloors = savedFloors;
        this.admitsBytes = admitsBytes;
    }

    public static boolean handles(CallView call) {
        return isForWorkers(call)
                || (Slots.isRangeCall(call)
                        && !call.isRead()
                        && call.method().toString().equals(LIFT_METHOD));
    }

    /** What a change that meets the client's fence is told. */
    static byte[] turnBack(PositionalClient client, long now) {
        return now - client.touchedAt < PATIENCE_MILLIS
                ? Status.LATER.result("another run is saving a checkpoint")
                : Status.FENCED.result(Long.toString(client.ballot()));
    }

    private static boolean isForWorkers(CallView call) {
        return Slots.isRangeCall(call) && call.method().toString().equals(FENCE_METHOD);
    }

    public byte[] run(CallView call, int end) {
        byte[] refusal = namespaces.refusal(call.namespace());
        if (refusal != null) {
            return refusal;
        }
        String method = call.method().toString();
        try {
            Arguments arguments = new Arguments(method, call.arguments());
            String name = arguments.text("NAME");
            long floor = arguments.integer("FLOOR", 1, Position.LIMIT - 1);
            long ballot = arguments.integer("BALLOT", 0, Integer.MAX_VALUE);
            arguments.end();
            PositionalClient client = clientAt(call.namespace(), name, floor);
            List<Long> answer = List.of(
                    client == null ? 0 : client.changeCount(), (long) end, client == null ? 0 : client.ballot());
            fence(call, name.getBytes(StandardCharsets.UTF_8), floor, ballot);
            return Values.result(answer);
        } catch (Refusal refused) {
            return refused.result();
        } catch (MalformedException e) {
            return Refusal.ofMalformed(method, e).result();
        }
    }

    /** Null if the group knows nothing of it under this floor. */
    private @Nullable PositionalClient clientAt(long generation, String name, long floor) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        NamespaceState space = namespaces.find(generation);
        PositionalClient client = space == null ? null : PositionalClient.among(space.clients, bytes);
        if (savedFloors.applyAsLong(generation, bytes) > floor || (client != null && client.floor() > floor)) {
            throw new Refusal(Status.SUPERSEDED, "another run of client '" + name + "' has saved a later checkpoint");
        }
        if (client != null && client.wentPast(floor)) {
            throw new Refusal(Status.EXPIRED, "another run of client '" + name + "' went past its last checkpoint");
        }
        return client == null || client.floor() < floor ? null : client;
    }

    /** Raises or lifts the fence with this ballot, unless a later one has come. A lifted fence never rises again. */
    private void fence(CallView call, byte[] name, long floor, long ballot) {
        Clients clients = namespaces.change(call.namespace()).clients;
        PositionalClient client = PositionalClient.among(clients, name);
        if (client == null) {
            if (!admitsBytes.test(call, Client.bytesOfRecord(call, true) + name.length)) {
                throw new Refusal(Status.NO_ROOM, "there is no room even for a checkpoint");
            }
            client = new PositionalClient(name, clients.results);
            clients.add(client);
        }
        clients.heardOfCheckpoint(client, floor);
        client.reviewAt = Math.max(client.reviewAt, 2 * ballot + (isForWorkers(call) ? 1 : 2));
    }
}
