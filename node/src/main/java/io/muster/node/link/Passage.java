package io.muster.node.link;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;

/** The header of a message on its way through junctions. */
public record Passage(int sender, int destination, Way way, Topic topic) {
    public static Passage read(ByteReader in) {
        Passage passage = new Passage(in.natural(), in.natural(), Way.read(in), Topic.read(in));
        if (!passage.topic.passesJunctions()) {
            throw new MalformedException("a junction does not carry " + passage.topic);
        }
        return passage;
    }

    ByteWriter write(ByteWriter out) {
        return way.write(out.varint(sender).varint(destination)).u8(topic.code());
    }

    public int hopAfter(int junction) {
        return way.hopAfter(junction, destination);
    }
}
