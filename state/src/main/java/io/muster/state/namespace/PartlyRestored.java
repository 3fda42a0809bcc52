package io.muster.state.namespace;

import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.values.Footprint;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Stands for an object of which a restore has loaded only the first parts. Half an object need not be one that its type
 * can save, so a snapshot gets the parts as they came. The object is built meanwhile, so that its heap is counted and its
 * last part is no slower than the others.
 */
public final class PartlyRestored implements LiveObject {
    public final LiveObject object;

    private final List<byte[]> parts = new ArrayList<>();
    private long partBytes;

    /** Takes an object fresh from its type, which must be given a part before it is saved. */
    public PartlyRestored(LiveObject object) {
        this.object = object;
    }

    @Override
    public ObjectType type() {
        return object.type();
    }

    @Override
    public void apply(Invocation call) {
        throw new Refusal(Status.FAILED, "the object is being restored");
    }

    @Override
    public Saved save() {
        Iterator<byte[]> left = List.copyOf(parts).iterator();
        return out -> {
            out.raw(left.next());
            return left.hasNext();
        };
    }

    @Override
    public void restore(ByteReader part) {
        byte[] kept = part.raw(part.remaining());
        parts.add(kept);
        partBytes += Footprint.ofArray(kept.length);
        object.restore(new ByteReader(kept));
    }

    @Override
    public long bytes() {
        return partBytes + object.bytes();
    }
}
