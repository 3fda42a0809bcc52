package io.muster.state.apply;

import io.muster.objects.simple.LiveCheckpoint;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.api.ResultHolder;
import io.muster.state.compat.OldWorkers;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.NamedWorker;
import io.muster.state.table.KeyTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A group hears of a worker's checkpoint from the worker's next call, which may never come. So a node that is short of
 * room looks for workers that hold much, asks their checkpoints' groups for their floors, and passes those on.
 */
public final class Floors {
    /** A method of {@code $range}, given a generation and a client's name: the floor of its checkpoint, or 0. */
    public static final String ASK_METHOD = "$floor";

    /** Another, given those and a floor. */
    public static final String RAISE_METHOD = "$raise-floor";

    private static final int WORTH_FREEING_BYTES = 4 << 10;
    private static final int HOLDERS_PER_SEARCH = 128;

    /** In clients and records looked at, which keeps a search under a millisecond or so. */
    private static final int WORK_PER_SEARCH = 20_000;

    private static final int WORK_PER_CLIENT = 10;

    private final GroupNamespaces namespaces;

    // Where the next search begins. It is not replicated.
    private long nextGeneration;
    private long nextKey;

    Floors(GroupNamespaces namespaces) {
        this.namespaces = namespaces;
    }

    static boolean handles(CallView call) {
        if (!Slots.isRangeCall(call)) {
            return false;
        }
        String method = call.method().toString();
        return method.equals(call.isRead() ? ASK_METHOD : RAISE_METHOD);
    }

    /** As {@code StateView.nextHolders}. */
    List<ResultHolder> nextHolders() {
        List<ResultHolder> holders = new ArrayList<>();
        List<Client> clients = new ArrayList<>();
        long work = 0;
        for (NamespaceState space : namespaces.all().stream()
                .filter(each -> each.generation >= nextGeneration && each.clients.bytes() >= WORTH_FREEING_BYTES)
                .sorted(Comparator.comparingLong(each -> each.generation))
                .toList()) {
            nextKey = space.generation == nextGeneration ? nextKey : 0;
            nextGeneration = space.generation;
            while (nextKey != KeyTable.END) {
                if (work >= WORK_PER_SEARCH || holders.size() >= HOLDERS_PER_SEARCH) {
                    return holders;
                }
                clients.clear();
                nextKey = space.clients.table.visitSegment(nextKey, (client, _) -> clients.add(client));
                for (Client client : clients) {
                    boolean isHeavy = client.bytes() >= WORTH_FREEING_BYTES;
                    boolean mayHoldMuch = isHeavy || space.clients.results.bytes() >= WORTH_FREEING_BYTES;
                    int records = mayHoldMuch && client instanceof NamedWorker ? client.recordCount() : 0;
                    work += WORK_PER_CLIENT + records;
                    if (records > 0 && (isHeavy || client.resultBytes() >= WORTH_FREEING_BYTES)) {
                        holders.add(new ResultHolder(space.generation, client.name, client.floor()));
                    }
                }
            }
        }
        nextGeneration = nextKey = 0;
        return holders;
    }

    byte[] run(CallView call) {
        ByteReader in = call.arguments();
        try {
            if (Values.readFlat(in) instanceof Long generation && Values.readFlat(in) instanceof byte[] name) {
                if (call.isRead()) {
                    return Values.result(savedFloor(generation, name));
                } else if (Values.readFlat(in) instanceof Long floor) {
                    return Values.result(raise(generation, name, floor));
                }
            }
            return Status.BAD_ARGUMENT.result("bad arguments for '" + call.method() + "'");
        } catch (MalformedException e) {
            return Refusal.ofMalformed(call.method().toString(), e).result();
        }
    }

    long savedFloor(long generation, byte[] client) {
        NamespaceState space = namespaces.find(generation);
        byte[] name = Client.checkpointOf(client);
        StoredObject found =
                space == null ? null : space.objects.find(Slots.keyOfName(name, 0, name.length), name, 0, name.length);
        return found != null && found.live instanceof LiveCheckpoint checkpoint ? checkpoint.floor() : 0;
    }

    private boolean raise(long generation, byte[] name, long floor) {
        if (namespaces.find(generation) == null || namespaces.refusal(generation) != null) {
            return false;
        }
        Clients clients = namespaces.change(generation).clients;
        Client worker = clients.findWorker(name);
        if (worker == null) {
            return OldWorkers.raiseFloor(clients, name, floor); // Only old logs sweep such a name.
        }
        clients.heardOfCheckpoint(worker, floor);
        return true;
    }
}
