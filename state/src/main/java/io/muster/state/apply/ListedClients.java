package io.muster.state.apply;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.core.NameBytes;
import io.muster.state.records.CallList;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.Envelope;
import io.muster.state.table.Item;
import org.jspecify.annotations.Nullable;

/** Finds the clients of a list's members, which are all of one namespace. It fetches a few dozen at a time into the cache. */
final class ListedClients {
    private static final int TOGETHER = 64;

    private final CallList calls;
    private final Prefetcher prefetcher;
    private final @Nullable Item[] guesses;
    private int fetched;

    ListedClients(CallList calls, Prefetcher prefetcher) {
        this.calls = calls;
        this.prefetcher = prefetcher;
        guesses = new Item[calls.size()];
    }

    /** As {@link Clients#find}, for the member that has this place in the list. */
    @Nullable
    Client find(Clients clients, int place, Envelope member) {
        if (place >= fetched) {
            fetch(clients, place);
        }
        CallView call = member.call();
        return guesses[place] instanceof Client client
                        && call.kind() != CallHeader.STEP
                        && NameBytes.equal(
                                client.name,
                                call.bytes(),
                                call.client().offset(),
                                call.client().length())
                ? client
                : clients.find(member);
    }

    private void fetch(Clients clients, int from) {
        long[] keys = new long[Math.min(TOGETHER, guesses.length - from)];
        for (int i = 0; i < keys.length; i++) {
            keys[i] = calls.clientKeyOf(from + i);
        }
        System.arraycopy(prefetcher.fetchClients(clients.table, keys), 0, guesses, from, keys.length);
        fetched = from + keys.length;
    }
}
