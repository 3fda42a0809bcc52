package io.muster.state.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.ObjectType.Effect;
import io.muster.objects.leases.Lessor;
import io.muster.objects.leases.RunCalls;
import io.muster.objects.tasks.TaskSet;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.state.compat.Format2Tasks;
import io.muster.state.compat.Format4Lessor;
import io.muster.state.core.NameBytes;
import io.muster.state.core.SnapshotFormat;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types that one group knows. It finds a type and a method from a call's bytes without making a string. */
public final class TypeTable {
    private static final int MAX_REMEMBERED_METHODS = 64;
    private static final String DELETE = "delete";

    /**
     * A method of a type.
     *
     * @param deletes whether the group itself runs it, to remove the object
     * @param alwaysHasRoom whether it runs on a full node all the same, as it may be what frees room
     * @param version the first that has it, or 0 if all that are served do
     */
    public record Method(
            ObjectType type,
            String name,
            byte[] encodedName,
            Effect effect,
            boolean deletes,
            boolean alwaysHasRoom,
            int version) {}

    private static final class Known {
        final ObjectType type;
        final byte[] name;
        Method[] methods = {};

        Known(ObjectType type) {
            this.type = type;
            name = type.name().getBytes(UTF_8);
        }
    }

    private final Function<ByteReader, StoredType> reader;
    private final SortedMap<String, StoredType> stored = new TreeMap<>();
    private Known[] known;

    private final int upgradedFrom;
    private LogRules rules = LogRules.VERSION_6;
    private boolean mayHaveFormat2Sets;
    private boolean mayHaveFormat4Lessors;

    /** It is for a folder that a release of that format last ran on, or of 0 for none. */
    public TypeTable(List<ObjectType> types, Function<ByteReader, StoredType> reader, int upgradedFrom) {
        this.upgradedFrom = upgradedFrom;
        this.reader = reader;
        known = types.stream().map(Known::new).toArray(Known[]::new);
    }

    public TypeTable copy() {
        TypeTable copy =
                new TypeTable(Arrays.stream(known).map(each -> each.type).toList(), reader, upgradedFrom);
        copy.stored.putAll(stored);
        copy.mayHaveFormat2Sets = mayHaveFormat2Sets;
        copy.mayHaveFormat4Lessors = mayHaveFormat4Lessors;
        return copy;
    }

    /** Comes before each entry, and returns the rules that it has in this folder. */
    public LogRules follow(LogRules logged) {
        rules = LogRules.of(logged.version(), upgradedFrom);
        mayHaveFormat2Sets |= rules.hasFormat2Tasks();
        mayHaveFormat4Lessors |= !rules.hasLeases();
        return rules;
    }

    /** True once, when the entries of version 2 have ended, if the group may hold their sets of tasks. */
    public boolean takeFormat2Sets() {
        boolean due = mayHaveFormat2Sets && !rules.hasFormat2Tasks();
        mayHaveFormat2Sets &= !due;
        return due;
    }

    /** The same for the queues and semaphores of versions up to 4. */
    public boolean takeFormat4Lessors() {
        boolean due = mayHaveFormat4Lessors && rules.hasLeases();
        mayHaveFormat4Lessors &= !due;
        return due;
    }

    /** What stands for a type in the entry that is being applied. */
    public ObjectType inEntry(ObjectType type) {
        if (rules.hasLeases()) {
            return type;
        }
        return rules.hasFormat2Tasks() && type.equals(TaskSet.TYPE) ? Format2Tasks.TYPE : Format4Lessor.inPlaceOf(type);
    }

    /** The object that is to take a snapshot's part, in place of the one that the type of its name made. */
    public LiveObject toRestore(LiveObject created, ByteReader part) {
        if (created instanceof Lessor) {
            mayHaveFormat4Lessors |= !Lessor.hasSaved(part);
            return Format4Lessor.toRestore(created, part);
        }
        if (!(created instanceof TaskSet) || upgradedFrom > 2 || !Format2Tasks.begins(part)) {
            return created;
        }
        mayHaveFormat2Sets = true;
        return new Format2Tasks();
    }

    /** By name. Only {@link #install} may change it. */
    public SortedMap<String, StoredType> stored() {
        return stored;
    }

    public void install(ByteReader saved) {
        install(reader.apply(saved));
    }

    /** Adds a type after the built-in ones, in place of any of the same name. It can be repeated, and can come late. */
    public void install(StoredType type) {
        StoredType present = stored.get(type.name());
        if (present == null || type.supersedes(present)) {
            stored.put(type.name(), type);
            Stream<Known> others =
                    Arrays.stream(known).filter(each -> !each.type.name().equals(type.name()));
            known = Stream.concat(others, Stream.of(new Known(type))).toArray(Known[]::new);
        }
    }

    public void writeStored(ByteWriter out) {
        stored.values().forEach(type -> type.write(out.u8(SnapshotFormat.TYPE)));
    }

    public @Nullable ObjectType named(byte[] bytes, int offset, int length) {
        Known found = find(bytes, offset, length);
        return found == null ? null : found.type;
    }

    /** The method that a call names, or a {@link Refusal}. That is recorded, so a later version's method gets the earlier release's words. */
    public Method methodOf(CallView call) {
        Method method = methodOfAnyVersion(call);
        if (method.version > rules.version()) {
            throw noSuchMethod(call);
        }
        return method;
    }

    private Method methodOfAnyVersion(CallView call) {
        Known found = find(call.bytes(), call.type().offset(), call.type().length());
        if (found == null || (!rules.hasCallsOfRuns() && found.type.equals(RunCalls.TYPE))) {
            throw noSuchType(call);
        }
        if (rules.isOnlyReplayed() && !call.isRead() && !(found.type instanceof StoredType)) {
            return methodOfOldEntry(found.type, call);
        }

        for (Method method : found.methods) {
            if (NameBytes.equal(
                    method.encodedName,
                    call.bytes(),
                    call.method().offset(),
                    call.method().length())) {
                return method;
            }
        }
        return learn(found, call);
    }

    private Method methodOfOldEntry(ObjectType type, CallView call) {
        if (rules.refusesType(type.name())) {
            throw noSuchType(call);
        }
        Method method = learn(new Known(inEntry(type)), call);
        if (!method.deletes && rules.lacksMethod(type.name(), method.name)) {
            throw noSuchMethod(call);
        }
        return method;
    }

    private static Refusal noSuchType(CallView call) {
        return new Refusal(Status.NO_SUCH_METHOD, "there is no type '" + call.type() + "'");
    }

    private static Refusal noSuchMethod(CallView call) {
        return new Refusal(Status.NO_SUCH_METHOD, "type '" + call.type() + "' has no method '" + call.method() + "'");
    }

    private @Nullable Known find(byte[] bytes, int offset, int length) {
        for (Known each : known) {
            if (NameBytes.equal(each.name, bytes, offset, length)) {
                return each;
            }
        }
        return null;
    }

    private static Method learn(Known found, CallView call) {
        String name = call.method().toString().intern();
        boolean deletes = name.equals(DELETE) && !call.isSystem();
        Effect effect = deletes ? Effect.UPDATES : found.type.effectOf(name);
        if (effect == null) {
            throw noSuchMethod(call);
        }
        boolean alwaysHasRoom = call.isSystem() || found.type.name().equals(TurnCalls.CHECKPOINT_TYPE);
        Method method = new Method(
                found.type,
                name,
                call.method().toArray(),
                effect,
                deletes,
                alwaysHasRoom,
                found.type.versions().getOrDefault(name, 0));
        if (found.methods.length < MAX_REMEMBERED_METHODS) {
            found.methods = Arrays.copyOf(found.methods, found.methods.length + 1);
            found.methods[found.methods.length - 1] = method;
        }
        return method;
    }
}
