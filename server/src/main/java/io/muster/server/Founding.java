package io.muster.server;

import io.muster.node.identity.Founder;
import io.muster.node.identity.NodeIdentity;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.placement.plan.Genesis;
import io.muster.server.net.Address;
import io.muster.server.net.StartFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The plan for a new cluster. Its founders agree on its id when they first meet, as {@link Founder} describes. */
public final class Founding {
    private static final Pattern CLUSTER_ID = Pattern.compile("[\\w.-]{1,64}");

    private final ClusterMap map;

    /** Throws {@link IllegalArgumentException} for a bad id or list. The order of the founders does not matter. */
    public Founding(String clusterId, List<NodeLocation> founders) {
        if (!CLUSTER_ID.matcher(clusterId).matches()) {
            throw new IllegalArgumentException("a cluster's name is 1 to 64 letters, digits, '.', '_' or '-'");
        }
        Comparator<Address> byHostThenPort = Comparator.comparing(Address::host).thenComparingInt(Address::port);
        List<NodeLocation> sorted = founders.stream()
                .sorted(Comparator.comparing(NodeLocation::address, byHostThenPort))
                .toList();
        map = Genesis.plan(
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
        try (FolderEdit edit = new FolderEdit(data)) {
            NodeIdentity identity = edit.folder.identity();
            String existing =
                    identity != null ? identity.map().clusterId() : Founder.plannedName(edit.folder.contents());
            if (existing != null) {
                throw new StartFailure(data + " already belongs to cluster " + existing);
            }
            Founder.prepare(edit.folder.store(), member.id(), map);
            edit.sync();
        }
        return member.id();
    }

    List<Address> addresses() {
        return map.members().stream()
                .map(member -> Address.parse(member.address()))
                .toList();
    }
}
