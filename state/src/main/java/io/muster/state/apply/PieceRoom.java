package io.muster.state.apply;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Forecast;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.leases.LiveQueue;
import io.muster.objects.map.KeyShapes;
import io.muster.objects.map.LiveMap;
import io.muster.objects.values.Footprint;
import io.muster.objects.values.Refusal;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.state.apply.StagedWrites.Write;
import io.muster.state.core.Slots;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.types.TypeTable;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reckons the room for a piece's writes as it is staged: what each would reserve if they were made at once, in order. */
final class PieceRoom {
    /** Before forecasts, a node's guess up to this was taken as it came. */
    private static final int MODEST_ROOM_BYTES = 64 << 10;

    private static final int GROWTH_PER_DENSE_BYTE = 8;

    private final TypeTable types;
    private final NamespaceState space;
    private final LogRules rules;
    private final Map<List<String>, Forecast> forecasts = new LinkedHashMap<>();
    private final Set<String> mapsCheckedByHome = new HashSet<>();
    private final Set<String> newObjects = new HashSet<>();
    private long footprint;
    private @Nullable String badMerge;

    PieceRoom(TypeTable types, NamespaceState space, LogRules rules) {
        this.types = types;
        this.space = space;
        this.rules = rules;
    }

    /** Returns the write with its room. */
    Write add(Write write, @Nullable CheckedKeys checked) {
        if (!rules.forecastsStagedWrites()) {
            Write guessed = write.withRoom(trimmedGuess(write));
            footprint += Footprint.atMost(guessed.room());
            return guessed;
        }
        long room = Math.max(write.room(), StagedWrites.BYTES_PER_WRITE + growthOf(write, checked))
                + tablesOf(write.view());
        footprint += Math.max(room, rules.footprint(write.call().length));
        return write.withRoom(room);
    }

    /** By type and name, in the order of the writes. */
    Map<List<String>, Forecast> forecasts() {
        return forecasts;
    }

    /** Why the first merge with bad arguments would be refused, or null. */
    @Nullable
    String badMerge() {
        return badMerge;
    }

    /** Whether its merges into a map came with {@link CheckedKeys}. */
    boolean isCheckedByHome(String map) {
        return mapsCheckedByHome.contains(map);
    }

    long footprint() {
        return footprint;
    }

    long longestNewValue() {
        return forecasts.values().stream()
                .mapToLong(Forecast::longestNewValue)
                .max()
                .orElse(0);
    }

    /** The first write to an object that does not exist makes it. */
    private long tablesOf(CallView call) {
        ObjectType type = typeOf(call);
        if (!rules.chargesTablesOfNewObjects() || type == null || space.objectOf(call, Slots.keyOf(call)) != null) {
            return 0;
        }
        return newObjects.add(call.name().toString()) ? type.create().tableBytes() : 0;
    }

    private @Nullable ObjectType typeOf(CallView call) {
        return types.named(call.bytes(), call.type().offset(), call.type().length());
    }

    private long growthOf(Write write, @Nullable CheckedKeys checked) {
        CallView call = write.view();
        ObjectType type = typeOf(call);
        if (LiveQueue.TYPE.equals(type) && write.method().equals(LiveQueue.PUT_ALL) && rules.forecastsPutAll()) {
            return LiveQueue.roomToPutAll(call.arguments(), rules);
        }
        if (type == null || type.combiner() == null) {
            return 0;
        }
        StoredObject found = space.objectOf(call, Slots.keyOf(call));
        LiveObject object = found != null && found.live.type() == type ? found.live : type.create();
        if (!(object instanceof Forecast.Source source)) {
            return 0;
        }
        String name = call.name().toString();
        if (checked != null) {
            mapsCheckedByHome.add(name);
        }
        try {
            Forecast forecast = forecasts.computeIfAbsent(List.of(type.name(), name), _ -> source.forecast(rules));
            forecast.expectReplaced(
                    checked == null
                            ? _ -> false
                            : checked.replacedKeysOf(new KeyShapes(write.method(), call.arguments())));
            long before = forecast.bytesToCheck();
            long growth = forecast.roomFor(write.method(), call.arguments());
            // The check keeps nothing once the write is made, so it may use the room that is reserved for then.
            return rules.checksShapesByKey()
                    ? Math.max(growth, write.call().length + forecast.bytesToCheck() - before)
                    : growth;
        } catch (Refusal | MalformedException e) {
            // A bad contribution is refused when it is made, since it must also fail its round.
            if (badMerge == null && type == LiveMap.TYPE) {
                String why = (e instanceof Refusal ? "" : "a malformed merge: ") + e.getMessage();
                badMerge = StagedWrites.describeRefusal(type.name(), call.name().toString(), why);
            }
            return 0;
        }
    }

    /** A node took every key of a map for new. */
    private long trimmedGuess(Write write) {
        long modest = MODEST_ROOM_BYTES + (long) GROWTH_PER_DENSE_BYTE * write.call().length;
        if (write.room() <= modest) {
            return write.room();
        }
        CallView call = write.view();
        StoredObject object = space.objectOf(call, Slots.keyOf(call));
        if (object == null || !call.type().toString().equals(LiveMap.TYPE.name())) {
            return write.room();
        }
        return Math.min(write.room(), modest + LiveMap.guessedGrowth(object.live, write.method(), call.arguments()));
    }
}
