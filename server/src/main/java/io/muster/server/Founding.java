package io.muster.server;

import io.muster.node.Seat;
import io.muster.placement.ClusterMap;
import io.muster.placement.Member;
import io.muster.server.net.Address;
import io.muster.storage.Store;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Creates a cluster. It is an act of its own, never part of a start, so that wiped nodes cannot found a new one. */
public final class Founding {
    private static final Pattern CLUSTER_ID = Pattern.compile("[\\w.-]{1,64}");

    private final ClusterMap map;

    /** Throws {@link IllegalArgumentException} for a bad id or list. The order of the founders does not matter. */
    public Founding(String clusterId, List<Whereabouts> founders) {
        if (!CLUSTER_ID.matcher(clusterId).matches()) {
            throw new IllegalArgumentException("a cluster's id is 1 to 64 letters, digits, '.', '_' or '-'");
        }
        Comparator<Address> byHostThenPort = Comparator.comparing(Address::host).thenComparingInt(Address::port);
        List<Whereabouts> sorted = founders.stream()
                .sorted(Comparator.comparing(Whereabouts::address, byHostThenPort))
                .toList();
        map = ClusterMap.genesis(
                clusterId,
                IntStream.range(0, sorted.size())
                        .mapToObj(id -> sorted.get(id).asMember(id, null))
                        .toList());
    }

    /** Makes a blank folder that of the founder at this address, and returns the founder's id. */
    public int write(Path data, Address founder) throws IOException {
        Member member = map.memberAt(founder.toString());
        if (member == null) {
            throw new IllegalArgumentException(founder + " is not one of the members");
        }
        BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
        try (DataFolder folder = new DataFolder(data, completions::add)) {
            Seat existing = folder.seat();
            if (existing != null) {
                throw new StartFailure(
                        data + " already belongs to cluster " + existing.map().clusterId());
            }
            Store store = folder.store();
            new Seat(member.id(), map).found(store);
            store.flush();
            while (store.synced() < store.written()) {
                completions.take().run();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while writing " + data);
        }
        return member.id();
    }
}
