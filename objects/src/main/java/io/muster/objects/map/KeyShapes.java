package io.muster.objects.map;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Combiner;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Sums;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/** The keys that one call of a map writes, and the shapes that it gives them. Its reader never moves. */
public record KeyShapes(String method, ByteReader arguments) {
    public enum Effect {
        MERGE,
        SET,
        SET_IF_ABSENT,
        SET_IF_EQUAL
    }

    public interface Visitor {
        /** The layout is null for a value that nothing can be merged into. */
        void visit(Key key, @Nullable Layout layout, Effect effect);
    }

    public interface RemovalVisitor {
        void visit(Key key, boolean isCertain);
    }

    public boolean merges() {
        return MergeForecast.METHODS.contains(method);
    }

    public boolean deletesMap() {
        return method.equals("delete");
    }

    public void forEach(Visitor visitor) {
        forEach(visitor, (key, isCertain) -> {});
    }

    /** The same, and {@code removed} gets a key that the call may remove. */
    public void forEach(Visitor visitor, RemovalVisitor removed) {
        ByteReader in = arguments.duplicate();
        Arguments named = new Arguments(method, in);
        try {
            switch (method) {
                case "merge", "merge-and-get", "merge-all", Combiner.METHOD -> forEachMerge(in, visitor);
                case "set", "put" -> visitValue(named.key("KEY"), in, Effect.SET, visitor);
                case "put-if-absent" -> visitValue(named.key("KEY"), in, Effect.SET_IF_ABSENT, visitor);
                case "compare-and-set" -> {
                    Key key = named.key("KEY");
                    boolean expectsAbsence = in.peek() == Values.NULL;
                    named.value("EXPECTED");
                    if (in.peek() != Values.NULL) {
                        visitValue(key, in, expectsAbsence ? Effect.SET_IF_ABSENT : Effect.SET_IF_EQUAL, visitor);
                    } else if (!expectsAbsence) {
                        removed.visit(key, false);
                    }
                }
                case "remove" -> removed.visit(named.key("KEY"), true);
                default -> {}
            }
        } catch (Refusal | MalformedException ignored) {
            // The map refuses such a call, so it gives no key a shape.
        }
    }

    private void forEachMerge(ByteReader in, Visitor visitor) {
        ShortMerges brief = MergeForecast.readShort(method, in);
        if (brief != null) {
            brief.forEachKey((key, layout) -> visitor.visit(key, layout, Effect.MERGE));
            return;
        }
        for (Merges.Part part : Merges.read(method, in, Sums.PACKED).parts()) {
            visitor.visit(part.key(), part.addend().layout(), Effect.MERGE);
        }
    }

    private static void visitValue(Key key, ByteReader value, Effect effect, Visitor visitor) {
        int tag = value.u8();
        Layout layout = Layout.describes(tag) ? Layout.read(value, tag) : null;
        visitor.visit(key, layout, effect);
    }
}
