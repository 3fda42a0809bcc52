package io.muster.node.link;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;

/** The header of a message on its way through junctions. */
public record ForwardingHeader(int sender, int destination, Way way, Topic topic) {
    public static ForwardingHeader read(ByteReader in) {
        ForwardingHeader forwarding = new ForwardingHeader(in.natural(), in.natural(), Way.read(in), Topic.read(in));
        if (!forwarding.topic.passesJunctions()) {
            throw new MalformedException("a junction does not carry " + forwarding.topic);
        }
        return forwarding;
    }

    ByteWriter write(ByteWriter out) {
        return way.write(out.varint(sender).varint(destination)).u8(topic.code());
    }

    public int hopAfter(int junction) {
        return way.hopAfter(junction, destination);
    }
}
