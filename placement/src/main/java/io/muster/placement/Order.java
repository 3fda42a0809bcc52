package io.muster.placement;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** One of the planner's decisions, for the directory to record. */
record Order(Kind kind, int subject, List<Integer> values) {
    enum Kind {
        /** The group is to end up on these nodes. */
        INTEND,
        /** It is the group's turn to move. */
        START,
        /** The group is to split at this slot. */
        SPLIT,
        /** This node is to be the group's primary. */
        LEAD,
        /** The node is taken for dead. */
        GIVE_UP,
        /** The draining node holds nothing any more. */
        REMOVE,
        /** The intentions are complete, if there still are this many groups. */
        PLANNED
    }

    static Order of(Kind kind, int subject, Integer... values) {
        return new Order(kind, subject, List.of(values));
    }

    static byte[] encode(List<Order> orders) {
        ByteWriter out = new ByteWriter();
        orders.forEach(order -> Group.writeNodes(out.text(order.kind.name()).varint(order.subject), order.values));
        return out.toArray();
    }

    static List<Order> decode(byte[] bytes) {
        List<Order> orders = new ArrayList<>();
        for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
            orders.add(new Order(Kind.valueOf(in.text()), in.natural(), Group.readNodes(in)));
        }
        return orders;
    }
}
