package io.muster.placement.map;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** One of the planner's decisions, for the directory to record. */
public record Directive(Kind kind, int subject, List<Integer> values) {
    public enum Kind {
        /** The group is to end up on these nodes. */
        INTEND,
        /** It is the group's turn to move. */
        START,
        /** The group is to split at this slot. */
        SPLIT,
        /** The group is not to split after all, since its nodes have no room for that. */
        KEEP_WHOLE,
        /** This node is to be the group's primary. */
        LEAD,
        /** The node is taken for dead. */
        GIVE_UP,
        /** The draining node holds nothing any more. */
        REMOVE,
        /** The intentions are complete, if there still are this many groups. */
        PLANNED
    }

    public static Directive of(Kind kind, int subject, Integer... values) {
        return new Directive(kind, subject, List.of(values));
    }

    public static byte[] encode(List<Directive> orders) {
        ByteWriter out = new ByteWriter();
        orders.forEach(
                order -> GroupPlacement.writeNodes(out.text(order.kind.name()).varint(order.subject), order.values));
        return out.toArray();
    }

    public static List<Directive> decode(byte[] bytes) {
        List<Directive> orders = new ArrayList<>();
        for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
            orders.add(new Directive(Kind.valueOf(in.text()), in.natural(), GroupPlacement.readNodes(in)));
        }
        return orders;
    }
}
