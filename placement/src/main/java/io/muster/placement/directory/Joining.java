package io.muster.placement.directory;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The call by which a blank node becomes a member. Send it as an operator, through any member, with a sequence number.
 * A node at a member's address gets that member's id, so repeating the call is harmless and a wiped node is refilled.
 */
public record Joining(int node, ClusterMap map) {
    public static final String TYPE = SystemTypes.CLUSTER;
    public static final String NAME = SystemTypes.CLUSTER_OBJECT;
    public static final String METHOD = "join";

    /** The call's arguments. The id in {@code self} is ignored. */
    public static List<Object> arguments(Member self) {
        return List.of(self.encode());
    }

    /** Reads the call's value. */
    public static Joining fromResult(@Nullable Object value) {
        if (value instanceof List<?> pair
                && pair.size() == 2
                && pair.get(0) instanceof Long id
                && pair.get(1) instanceof byte[] map) {
            return new Joining(Math.toIntExact(id), ClusterMap.decode(map));
        }
        throw new MalformedException("the answer to a join is not an id and a map");
    }

    /**
     * For when the directory does not answer, which may be because it waits for this very node: the identity that a
     * member's copy of the map shows at this address, or null.
     */
    public static @Nullable Joining fromMap(ClusterMap map, String address) {
        Member member = map.memberAt(address);
        return member == null ? null : new Joining(member.id(), map);
    }
}
