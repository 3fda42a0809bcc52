package io.muster.state.types;

import io.muster.objects.core.ObjectType;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;

/** A type that is itself part of a group's state, as a deployed one is. An extension makes it and runs its calls. */
public interface StoredType extends ObjectType {
    /** Writes its name, its version, its code as a blob, one value and one text. */
    void write(ByteWriter out);

    /** A total order of the types that have one name, so that groups agree in whatever order those reach them. */
    boolean supersedes(StoredType other);

    /** Steps over what {@link #write} wrote, and returns a reader of just that. */
    static ByteReader skip(ByteReader in) {
        int start = in.position();
        in.text();
        in.varint();
        in.skip(in.count());
        Values.read(in);
        in.text();
        return new ByteReader(in.array(), start, in.position() - start);
    }
}
