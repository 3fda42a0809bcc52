package io.muster.server.text;

import io.muster.protocol.NdArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import java.util.function.IntFunction;

/** The ASCII text of an array or a sparse vector, in pieces, since the whole can take many times the value's memory. */
public record NumberListText(String head, int count, IntFunction<String> element) {
    public static NumberListText of(Object value) {
        return switch (value) {
            case SparseLongs(int length, int[] indices, long[] values) ->
                sparse(length, indices.length, i -> indices[i] + "=" + values[i]);
            case SparseDoubles empty
            when empty.indices().length == 0 ->
                new NumberListText(
                        ValueText.SPARSE_PREFIX + empty.length() + ":" + ValueText.NO_DOUBLES, 0, String::valueOf);
            case SparseDoubles(int length, int[] indices, double[] values) ->
                sparse(length, indices.length, i -> indices[i] + "=" + values[i]);
            default -> ArrayText.inPieces(NdArray.from(value));
        };
    }

    public int pieces() {
        return 1 + count;
    }

    public String piece(int index) {
        return index == 0 ? head : (index == 1 ? "" : ",") + element.apply(index - 1);
    }

    String whole() {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < pieces(); i++) {
            text.append(piece(i));
        }
        return text.toString();
    }

    private static NumberListText sparse(int length, int count, IntFunction<String> pair) {
        return new NumberListText(ValueText.SPARSE_PREFIX + length + (count == 0 ? "" : ":"), count, pair);
    }
}
