package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.records.Client;
import io.muster.state.table.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Says what a group's memory is used for. The bytes are this replica's estimates, so they never go into the log. */
record Usage(GroupNamespaces spaces, int end) {
    /** Clients and records looked at for one page, which keeps it to a few milliseconds. */
    private static final int WORK_PER_PAGE = 50_000;

    private static final int WORK_PER_CLIENT = 25;
    private static final int MAX_ASKED = 100_000;

    /** Of the given generations, or of all. */
    Map<String, Object> byNamespace(long @Nullable [] generations) {
        List<NamespaceState> found = generations == null
                ? spaces.all()
                : Arrays.stream(generations)
                        .limit(MAX_ASKED)
                        .mapToObj(spaces::find)
                        .filter(Objects::nonNull)
                        .toList();
        return Map.of(
                "namespaces",
                found.stream().mapToLong(space -> space.generation).toArray(),
                "bytes",
                found.stream().mapToLong(NamespaceState::bytes).toArray(),
                "results",
                found.stream().mapToLong(space -> space.clients.bytes()).toArray(),
                "over",
                spaces.overQuota(),
                "room",
                spaces.clocks.quotaRoom.pairs(),
                "end",
                end);
    }

    Map<String, @Nullable Object> byClient(long generation, long from) {
        NamespaceState space = spaces.find(generation);
        List<Client> clients = new ArrayList<>();
        long next = space == null ? KeyTable.END : from;
        for (long work = 0; space != null && next != KeyTable.END && work < WORK_PER_PAGE; ) {
            int counted = clients.size();
            next = space.clients.table.visitSegment(next, (client, key) -> {
                if (key >= from) {
                    clients.add(client);
                }
            });
            for (Client client : clients.subList(counted, clients.size())) {
                work += WORK_PER_CLIENT + client.recordCount();
            }
        }
        Map<String, Long> bytesByName = new HashMap<>();
        clients.forEach(client -> bytesByName.merge(nameOf(client), client.bytes() + client.resultBytes(), Long::sum));
        Map<String, @Nullable Object> page = new HashMap<>(Map.of("clients", bytesByName, "end", end));
        page.put("next", next == KeyTable.END ? null : next);
        return page;
    }

    /** Clients without a name count as one, under the empty name: their ids would tell an operator nothing. */
    private static String nameOf(Client client) {
        if (client.isGenerated()) {
            return "";
        }
        return new String(client.kind() == CallHeader.STEP ? new ByteReader(client.name).blob() : client.name, UTF_8);
    }
}
