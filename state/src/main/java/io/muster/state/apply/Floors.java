package io.muster.state.apply;

import io.muster.objects.compat.LogRules;
import io.muster.objects.simple.LiveCheckpoint;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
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
import io.muster.state.records.Claimants;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.NamedWorker;
import io.muster.state.table.KeyTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A group hears of a worker's checkpoint from the worker's next call, which may never come. So where room is short, a
 * node looks for workers that hold much, asks their checkpoints' groups for their floors, and passes those on.
 */
public final class Floors {
    /** A method of {@code $range}, given a generation, a client's name, and true for chosen numbers: the floor of its checkpoint, or 0. */
    public static final String ASK_METHOD = "$floor";

    /** Another, given the first two and a floor: whether the group has taken that in. */
    public static final String RAISE_METHOD = "$raise-floor";

    private static final int WORTH_FREEING_BYTES = 4 << 10;
    private static final int MUCH_TOGETHER_BYTES = 64 << 10;
    private static final int HOLDERS_PER_SEARCH = 128;

    /** In clients and records looked at, which keeps a search under a millisecond or so. */
    private static final int WORK_PER_SEARCH = 20_000;

    private static final int WORK_PER_CLIENT = 10;

    private final GroupNamespaces namespaces;

    // Where the next search begins. It is not replicated.
    private long nextGeneration;
    private long nextKey;

    /** A search reads whole segments, of thousands of clients, so it can find far more than a node may ask about at once. */
    private List<ResultHolder> found = List.of();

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
    List<ResultHolder> nextHolders(boolean everywhere, LongPredicate hasQuota) {
        List<ResultHolder> all = found.isEmpty() ? search(everywhere, hasQuota) : found;
        int count = Math.min(all.size(), HOLDERS_PER_SEARCH);
        found = List.copyOf(all.subList(count, all.size()));
        return all.subList(0, count);
    }

    private List<ResultHolder> search(boolean everywhere, LongPredicate hasQuota) {
        List<ResultHolder> holders = new ArrayList<>();
        List<Client> clients = new ArrayList<>();
        long work = 0;
        for (NamespaceState space : namespaces.all().stream()
                .filter(each -> each.generation >= nextGeneration && mayHaveNames(each.clients))
                .filter(each -> everywhere
                        || each.overQuota
                        || (each.clients.bytes() >= MUCH_TOGETHER_BYTES && hasQuota.test(each.generation)))
                .sorted(Comparator.comparingLong(each -> each.generation))
                .toList()) {
            nextKey = space.generation == nextGeneration ? nextKey : 0;
            nextGeneration = space.generation;
            // Many clients that each hold little can fill the room too.
            boolean allCount = space.overQuota || (everywhere && space.clients.bytes() >= MUCH_TOGETHER_BYTES);
            while (nextKey != KeyTable.END) {
                if (work >= WORK_PER_SEARCH || holders.size() >= HOLDERS_PER_SEARCH) {
                    return holders;
                }
                clients.clear();
                nextKey = space.clients.table.visitSegment(nextKey, (client, _) -> clients.add(client));
                for (Client client : clients) {
                    boolean isHeavy = allCount || client.bytes() >= WORTH_FREEING_BYTES;
                    boolean mayHoldMuch = isHeavy || space.clients.results.bytes() >= WORTH_FREEING_BYTES;
                    boolean choosesNumbers = client.kind() == CallHeader.NAMED && !Claimants.include(client.name);
                    int records =
                            mayHoldMuch && (choosesNumbers || client instanceof NamedWorker) ? client.recordCount() : 0;
                    work += WORK_PER_CLIENT + records;
                    if (records > 0 && (isHeavy || client.resultBytes() >= WORTH_FREEING_BYTES)) {
                        holders.add(new ResultHolder(space.generation, client.name, client.floor(), choosesNumbers));
                    } else if (hasClaimsToFree(space, client)) {
                        holders.add(new ResultHolder(space.generation, client.name, client.floor(), true));
                    }
                }
            }
        }
        nextGeneration = nextKey = 0;
        return holders;
    }

    private static boolean mayHaveNames(Clients clients) {
        return clients.mayHave(CallHeader.NUMBERED) || clients.mayHave(CallHeader.NAMED);
    }

    /** Claims know their client only by a hash. So the name's own worker stands for them, and has their floor. */
    private boolean hasClaimsToFree(NamespaceState space, Client client) {
        return client instanceof NamedWorker worker
                && worker.choosesNumbers
                && floorOfChosenNumbers(space.generation, worker.name) > worker.floor();
    }

    byte[] run(CallView call, LogRules rules) {
        ByteReader in = call.arguments();
        try {
            if (Values.readFlat(in) instanceof Long generation && Values.readFlat(in) instanceof byte[] name) {
                if (call.isRead()) {
                    boolean choosesNumbers = in.hasMore() && Values.readFlat(in) instanceof Boolean truth && truth;
                    return Values.result(
                            choosesNumbers
                                    ? floorOfChosenNumbers(generation, name)
                                    : savedFloor(generation, name, rules));
                } else if (Values.readFlat(in) instanceof Long floor) {
                    return Values.result(raise(generation, name, floor, rules));
                }
            }
            return Status.BAD_ARGUMENT.result("bad arguments for '" + call.method() + "'");
        } catch (MalformedException e) {
            return Refusal.ofMalformed(call.method().toString(), e).result();
        }
    }

    long savedFloor(long generation, byte[] client, LogRules rules) {
        LiveCheckpoint checkpoint = checkpointOf(generation, client);
        return checkpoint == null ? 0 : checkpoint.floor(rules);
    }

    private long floorOfChosenNumbers(long generation, byte[] client) {
        LiveCheckpoint checkpoint = checkpointOf(generation, client);
        return checkpoint == null ? 0 : checkpoint.floorOfChosenNumbers();
    }

    private @Nullable LiveCheckpoint checkpointOf(long generation, byte[] client) {
        NamespaceState space = namespaces.find(generation);
        byte[] name = Client.checkpointOf(client);
        StoredObject found =
                space == null ? null : space.objects.find(Slots.keyOfName(name, 0, name.length), name, 0, name.length);
        return found != null && found.live instanceof LiveCheckpoint checkpoint ? checkpoint : null;
    }

    private boolean raise(long generation, byte[] name, long floor, LogRules rules) {
        if (namespaces.find(generation) == null || namespaces.refusal(generation) != null) {
            return rules.freesChosenNumbers();
        }
        Clients clients = namespaces.change(generation).clients;
        Client worker = clients.findWorker(name);
        Client chooser = rules.freesChosenNumbers() ? clients.find(CallHeader.NAMED, name) : null;
        if (worker == null && chooser == null) {
            return clients.find(CallHeader.POSITIONAL, name) == null
                    ? rules.freesChosenNumbers()
                    : OldWorkers.raiseFloor(clients, name, floor); // Only old logs sweep such a name.
        }
        if (worker != null) {
            clients.heardOfCheckpoint(worker, floor);
        }
        if (chooser != null) {
            clients.heardOfCheckpoint(chooser, floor);
        }
        return true;
    }
}
