package io.muster.node.combine;

import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.Combiner;
import io.muster.protocol.CallView;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the combiner of a call's type. */
public final class Combiners {
    private static final List<Named> ALL = BuiltInTypes.all().stream()
            .flatMap(type -> Stream.ofNullable(type.combiner())
                    .map(combiner -> new Named(type.name().getBytes(StandardCharsets.UTF_8), combiner)))
            .toList();

    @SuppressWarnings("ArrayRecordComponent")
    private record Named(byte[] type, Combiner combiner) {}

    private Combiners() {}

    public static @Nullable Combiner of(CallView call) {
        for (int i = 0; i < ALL.size(); i++) {
            if (call.type().is(ALL.get(i).type())) {
                return ALL.get(i).combiner();
            }
        }
        return null;
    }
}
