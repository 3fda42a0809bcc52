package io.muster.state.apply;

import io.muster.objects.core.Arguments;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.records.Client;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint after {@code NO_ROOM} is at a place where other runs save none, so it is safe only if none of them has made a
 * change that this run has not, or ever will. The worker learns that from every group, by two methods of {@code $range} in
 * its own namespace. {@code changes NAME FLOOR} gives the changes recorded under that floor, the group's end and its next
 * ballot. {@code fence NAME FLOOR BALLOT} also stops further ones.
 *
 * <p>The worker may die before it saves. So a node whose call has met a fence for long lifts it, by {@code $lift NAME FLOOR
 * BALLOT}: first in the checkpoint's group, which from then on refuses that save, and then in the call's.
 */
public final class Fences {
    public static final String LIFT_METHOD = "$lift";

    private static final String ASK_METHOD = "changes";
    private static final String FENCE_METHOD = "fence";

    /** Longer than a live worker usually takes to save. If it takes longer, its checkpoint may fail. */
    private static final long PATIENCE_MILLIS = 3000;

    private final GroupNamespaces namespaces;
    private final Floors floors;
    private final RoomAccount account;

    Fences(GroupNamespaces namespaces, Floors floors, RoomAccount account) {
        this.namespaces = namespaces;
        this.floors = floors;
        this.account = account;
    }

    static boolean handles(CallView call) {
        return isForWorkers(call)
                || (RangeMethods.handles(call)
                        && !call.isRead()
                        && call.method().toString().equals(LIFT_METHOD));
    }

    /** What a change that meets the client's fence is told. */
    static byte[] turnBack(Client client, long now) {
        return now - client.touchedAt < PATIENCE_MILLIS
                ? Status.LATER.result("another run is saving a checkpoint")
                : Status.FENCED.result(Long.toString(client.ballot()));
    }

    public static boolean isForWorkers(CallView call) {
        return RangeMethods.handles(call) && call.method().toString().equals(call.isRead() ? ASK_METHOD : FENCE_METHOD);
    }

    byte[] run(CallView call, int end) {
        byte[] refusal = namespaces.refusal(call.namespace());
        if (refusal != null) {
            return refusal;
        }
        String method = call.method().toString();
        try {
            Arguments arguments =
                    new Arguments(method, new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength()));
            String name = arguments.text("NAME");
            long floor = arguments.integer("FLOOR", 1, Position.LIMIT - 1);
            long ballot = call.isRead() ? 0 : arguments.integer("BALLOT", 0, Integer.MAX_VALUE);
            arguments.end();
            Client client = clientAt(call.namespace(), name, floor);
            List<Long> answer = List.of(
                    client == null ? 0 : client.changeCount(), (long) end, client == null ? 0 : client.ballot());
            if (!call.isRead()) {
                fence(call, name.getBytes(StandardCharsets.UTF_8), floor, ballot);
            }
            return Values.result(answer);
        } catch (Refusal refused) {
            return refused.result();
        } catch (MalformedException e) {
            return Status.BAD_ARGUMENT.result("bad arguments for '" + method + "': " + e.getMessage());
        }
    }

    /** Null if the group knows nothing of it under this floor. */
    private @Nullable Client clientAt(long generation, String name, long floor) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        NamespaceState space = namespaces.find(generation);
        Client client = space == null ? null : space.clients.find(CallHeader.POSITIONAL, bytes);
        if (floors.savedFloor(generation, bytes) > floor || (client != null && client.floor() > floor)) {
            throw new Refusal(Status.SUPERSEDED, "another run of client '" + name + "' has saved a later checkpoint");
        }
        if (client != null && client.wentPast(floor)) {
            throw new Refusal(Status.EXPIRED, "another run of client '" + name + "' went past its last checkpoint");
        }
        return client == null || client.floor() < floor ? null : client;
    }

    private void fence(CallView call, byte[] name, long floor, long ballot) {
        NamespaceState space = namespaces.change(call.namespace());
        if (space.clients.find(CallHeader.POSITIONAL, name) == null) {
            account.begin(call, space.overQuota, Client.bytesOfRecord(call, true) + name.length);
            try {
                account.admit(Purpose.CHECKPOINT);
            } catch (Refusal _) {
                account.cancel();
                throw new Refusal(Status.NO_ROOM, "there is no room even for a checkpoint");
            }
            account.settle();
        }
        space.clients.setFence(name, floor, ballot, isForWorkers(call));
    }
}
