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

/**
 * A checkpoint after {@code NO_ROOM} is at a place where other runs save none, so it is safe only if none of them has made a
 * change that this run has not, or ever will. The worker learns that from every group, by two methods of {@code $range} in
 * its own namespace. Both take its name and floor, and give the changes recorded under that floor and the group's end.
 * {@code changes} only reads, and {@code fence} also stops further ones.
 */
public final class Fences {
    private static final String ASK_METHOD = "changes";
    private static final String FENCE_METHOD = "fence";

    private final GroupNamespaces namespaces;
    private final Floors floors;
    private final RoomAccount account;

    Fences(GroupNamespaces namespaces, Floors floors, RoomAccount account) {
        this.namespaces = namespaces;
        this.floors = floors;
        this.account = account;
    }

    public static boolean handles(CallView call) {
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
            arguments.end();
            long changes = countChanges(call.namespace(), name, floor);
            if (!call.isRead()) {
                fence(call, name.getBytes(StandardCharsets.UTF_8), floor);
            }
            return Values.result(List.of(changes, (long) end));
        } catch (Refusal refused) {
            return refused.result();
        } catch (MalformedException e) {
            return Status.BAD_ARGUMENT.result("bad arguments for '" + method + "': " + e.getMessage());
        }
    }

    private long countChanges(long generation, String name, long floor) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        NamespaceState space = namespaces.find(generation);
        Client client = space == null ? null : space.clients.find(CallHeader.POSITIONAL, bytes);
        if (floors.savedFloor(generation, bytes) > floor || (client != null && client.floor() > floor)) {
            throw new Refusal(Status.SUPERSEDED, "another run of client '" + name + "' has saved a later checkpoint");
        }
        if (client != null && client.wentPast(floor)) {
            throw new Refusal(Status.EXPIRED, "another run of client '" + name + "' went past its last checkpoint");
        }
        return client == null || client.floor() < floor ? 0 : client.changeCount();
    }

    private void fence(CallView call, byte[] name, long floor) {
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
        space.clients.fence(name, floor);
    }
}
