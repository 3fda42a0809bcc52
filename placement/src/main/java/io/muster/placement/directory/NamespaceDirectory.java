package io.muster.placement.directory;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.api.SlowRound;
import io.muster.state.core.IntervalSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@code $namespaces} object. A drop has two sweeps, which {@link NamespaceDrops} makes: every group seals the
 * generation, and then every group drops it. The drop takes effect at the instant between them at which {@code $sealed}
 * is applied here: no call in the namespace can run after it, and none has been told before it that the namespace is
 * gone. From that instant the name is free again.
 */
final class NamespaceDirectory implements LiveObject, LiveObject.Sponsor {
    private static final Logger LOG = LoggerFactory.getLogger(NamespaceDirectory.class);

    static final String PENDING = "$pending";
    static final String QUOTAS = "$quotas";
    static final String WATCH = "$watch";
    static final String TENANTS = "$tenants";
    static final String SEALED = "$sealed";
    static final String DROPPED = "$dropped";
    static final int MAX_NAMESPACES = 10_000;
    static final DeclaredType TYPE = new DeclaredType(
                    SystemTypes.NAMESPACES,
                    NamespaceDirectory::new,
                    Map.ofEntries(
                            Map.entry("create", GROWS),
                            Map.entry("find", READS),
                            Map.entry("resolve", READS),
                            Map.entry("list", READS),
                            Map.entry("limits", READS),
                            Map.entry("explain", READS),
                            Map.entry(SystemTypes.NOTE_ROUNDS, UPDATES),
                            Map.entry("extend", UPDATES),
                            Map.entry("set-quota", UPDATES),
                            Map.entry("drop", UPDATES),
                            Map.entry(PENDING, READS),
                            Map.entry(QUOTAS, READS),
                            Map.entry(SEALED, UPDATES),
                            Map.entry(DROPPED, UPDATES),
                            Map.entry(SystemTypes.ADOPT, UPDATES),
                            Map.entry(SystemTypes.RECONCILE, UPDATES)))
            .withMethodsSince(
                    7,
                    Map.ofEntries(
                            Map.entry(WATCH, UPDATES),
                            Map.entry(SystemTypes.RENAME, UPDATES),
                            Map.entry(SystemTypes.NOTE_RUN, UPDATES),
                            Map.entry(SystemTypes.RUNS, READS),
                            Map.entry(SystemTypes.RUN_REPORT, READS)))
            .withMethodsSince(8, Map.of(TENANTS, UPDATES, SystemTypes.AUDIT, UPDATES));

    /** A tenant's other calls leave no lasting record, since its relay makes them. */
    private static final Set<String> CHARGED_TO_TENANTS =
            Set.of("create", "drop", "extend", "set-quota", "find", "resolve");

    /** A quota that has been taken away. It is still watched, in case a group hears late that it was passed. */
    static final long LIFTED = Long.MAX_VALUE;

    /** In place of a quota, for a namespace that is limited only by its tenant's. */
    private static final long WATCHED = LIFTED - 1;

    private static final long MIN_QUOTA_BYTES = 1 << 20;
    private static final int DROPS_PER_SWEEP = 2048;
    private static final int MAX_NAME_BYTES = 200;
    private static final int BYTES_PER_NAMESPACE = 400;
    private static final long NEVER = Long.MAX_VALUE;

    /** In a saved state, in place of a quota's generation: the dropped names follow. */
    private static final long DROPPED_NAMES = 0;

    /** Likewise, for the runs' histories. */
    private static final long HISTORIES = Long.MAX_VALUE;

    /** Likewise, for the last era and the known generations, unless those are all up to the last. */
    private static final long KNOWN = Long.MAX_VALUE - 1;

    /** Likewise, for the runs' records, which came with version 7. */
    private static final long RECORDS = Long.MAX_VALUE - 2;

    /** Likewise, for the tenants, which came with version 8. */
    private static final long SAVED_TENANTS = Long.MAX_VALUE - 3;

    /** A drop under way, and the calls that wait for it, the one that caused it first. */
    private static final class Drop {
        final List<Long> waiters = new ArrayList<>();
        boolean sealed;
    }

    private record Namespace(String name, long generation, long expiresAt) {}

    private final SortedMap<String, Namespace> byName = new TreeMap<>();

    /** Those that expire, soonest first. One that is being dropped may linger until it comes first. */
    private final NavigableSet<Namespace> byExpiry =
            new TreeSet<>(Comparator.comparingLong(Namespace::expiresAt).thenComparingLong(Namespace::generation));

    private final Map<Long, Drop> drops = new TreeMap<>();
    private final Map<Long, Long> quotas = new TreeMap<>();
    private final DroppedNames droppedNames = new DroppedNames();
    private final RunHistories histories = new RunHistories();
    private final Tenants tenants = new Tenants();
    private final RunRecords records = new RunRecords(tenants);

    /** The generations that have ever had a name here. */
    private IntervalSet known = new IntervalSet();

    private long lastGeneration;

    /** In which that was given out. */
    private int lastEra;

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments in = new Arguments(call);
        switch (call.method()) {
            case "create" -> create(in, call);
            case "find", "resolve" -> find(in, call);
            case "list" -> {
                in.end();
                call.complete(Values.result(
                        byName.values().stream().collect(Collectors.toMap(Namespace::name, Namespace::generation))));
            }
            case "drop" -> drop(in, call);
            case "limits" -> limits(in, call);
            case "explain" -> explain(in, call);
            case SystemTypes.NOTE_ROUNDS -> noteRounds(in, call);
            case SystemTypes.NOTE_RUN -> records.note(in, call, this::exists);
            case SystemTypes.RUNS -> records.list(in, call);
            case SystemTypes.RUN_REPORT -> records.report(in, call);
            case SystemTypes.RENAME -> rename(in, call);
            case "extend" -> extend(in, call);
            case "set-quota" -> setQuota(in, call);
            case PENDING ->
                call.complete(Values.result(Arrays.stream(NamespaceDrops.Lane.values())
                        .map(this::pendingIn)
                        .toList()));
            case QUOTAS -> describeQuotas(call);
            case TENANTS -> {
                tenants.replace(in);
                call.complete(Values.result(null));
            }
            case SystemTypes.AUDIT -> {
                LOG.info("{}", new String(in.bytes("LINE"), StandardCharsets.UTF_8));
                call.complete(Values.result(null));
            }
            case WATCH -> watch(generations(in, "GENERATIONS"), call);
            case SEALED -> sealed(generations(in, "GENERATIONS"), call);
            case DROPPED -> dropped(generations(in, "GENERATIONS"), call);
            case SystemTypes.ADOPT -> adopt(in.integer("GENERATION", 1, KNOWN - 1), call);
            case SystemTypes.RECONCILE -> reconcile(generations(in, "USED"), generations(in, "RETIRED"), call);
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    @Override
    public @Nullable String objectionTo(String method, ByteReader arguments, long recordBytes) {
        String name = nameCharged(method, arguments);
        String prefix = tenants.prefixOf(name);
        if (prefix != null && !tenants.hasRoomToRecord(prefix, recordBytes)) {
            return "the tenant " + prefix + " has used up its room for steps and chosen numbers on namespaces:"
                    + " make the call without one, or have the tenant's quota raised";
        }
        return method.equals("create") && !byName.containsKey(name) ? lackOfTenant(name) : null;
    }

    @Override
    public void onRecorded(String method, ByteReader arguments, long recordBytes) {
        String prefix = tenants.prefixOf(nameCharged(method, arguments));
        if (prefix != null) {
            tenants.onRecorded(prefix, recordBytes);
        }
    }

    /** An empty name is no tenant's. */
    private static String nameCharged(String method, ByteReader arguments) {
        try {
            return CHARGED_TO_TENANTS.contains(method) && Values.readFlat(arguments) instanceof String name ? name : "";
        } catch (MalformedException _) {
            return "";
        }
    }

    /** A new namespace would take data until every group had heard that it is over the quota. */
    private @Nullable String lackOfTenant(String name) {
        String prefix = tenants.prefixOf(name);
        return prefix != null && tenants.isOverQuota(prefix, quotas::containsKey)
                ? "the tenant " + prefix + " is over its quota, so it may not add a namespace: drop or empty one first"
                : null;
    }

    /** The generations, their quotas, and the tenants' verdicts if there are any. */
    private void describeQuotas(Invocation call) {
        List<Object> columns =
                new ArrayList<>(List.of(LongVectors.toArray(quotas.keySet()), LongVectors.toArray(quotas.values())));
        if (!tenants.isEmpty()) {
            columns.add(tenants.verdicts(quotas::containsKey));
        }
        call.complete(Values.result(columns));
    }

    /** A drop cannot be called off, so its caller must not be told that it did not happen. */
    @Override
    public boolean withdraw(long waiter, Context context) {
        return false;
    }

    @Override
    public void onTime(Context context) {
        while (!byExpiry.isEmpty() && byExpiry.first().expiresAt() <= context.now()) {
            drops.putIfAbsent(byExpiry.removeFirst().generation(), new Drop());
        }
        wakeForNextExpiry(context);
    }

    @Override
    public void shiftTimes(long millis) {
        histories.shiftTimes(millis);
        records.shiftTimes(millis);
        for (Namespace old : List.copyOf(byName.values())) {
            boolean endless = old.expiresAt() == NEVER || old.expiresAt() >= NEVER - Math.max(0, millis);
            put(new Namespace(old.name(), old.generation(), endless ? NEVER : Math.max(0, old.expiresAt() + millis)));
        }
    }

    @Override
    public Saved save() {
        ByteWriter saved = new ByteWriter().varint(lastGeneration).varint(byName.size());
        byName.values()
                .forEach(each ->
                        saved.text(each.name()).varint(each.generation()).varint(each.expiresAt()));
        saved.varint(drops.size());
        drops.forEach(
                (generation, drop) -> saved.varint(generation).bool(drop.sealed).list(drop.waiters, saved::varint));
        quotas.forEach((generation, quota) -> saved.varint(generation).varint(quota));
        if (!droppedNames.isEmpty()) {
            droppedNames.write(saved.varint(DROPPED_NAMES));
        }
        if (lastEra != 0 || !known.isFilledThrough(lastGeneration)) {
            known.write(saved.varint(KNOWN).i32(lastEra));
        }
        if (!histories.isEmpty()) {
            histories.write(saved.varint(HISTORIES));
        }
        if (!records.isEmpty()) {
            records.write(saved.varint(RECORDS));
        }
        if (!tenants.isEmpty()) {
            tenants.write(saved.varint(SAVED_TENANTS));
        }
        return out -> {
            out.raw(saved.array(), 0, saved.size());
            return false;
        };
    }

    @Override
    public void restore(ByteReader part) {
        lastGeneration = part.varint();
        known.fillThrough(lastGeneration);
        for (int left = part.count(); left > 0; left--) {
            put(new Namespace(part.text(), part.varint(), part.varint()));
        }
        for (int left = part.count(); left > 0; left--) {
            Drop drop = new Drop();
            drops.put(part.varint(), drop);
            drop.sealed = part.bool();
            drop.waiters.addAll(part.list(ByteReader::varint));
        }
        while (part.hasMore()) {
            long generation = part.varint();
            if (generation == DROPPED_NAMES) {
                droppedNames.restore(part);
            } else if (generation == KNOWN) {
                lastEra = part.i32();
                known = new IntervalSet();
                known.restore(part);
            } else if (generation == HISTORIES) {
                histories.restore(part);
            } else if (generation == RECORDS) {
                records.restore(part);
            } else if (generation == SAVED_TENANTS) {
                tenants.restore(part);
            } else {
                quotas.put(generation, part.varint());
            }
        }
    }

    @Override
    public long bytes() {
        return BYTES_PER_NAMESPACE * (1L + byName.size() + drops.size())
                + droppedNames.bytes()
                + histories.bytes()
                + records.bytes();
    }

    private boolean exists(String name, long generation) {
        Namespace found = byName.get(name);
        return found != null && found.generation() == generation;
    }

    /** A worker resolves its namespace's name, which must not lead it from one run into the next. */
    private void find(Arguments in, Invocation call) {
        String name = in.text("NAME");
        in.end();
        Namespace found = byName.get(name);
        if (found != null && call.method().equals("resolve") && droppedNames.contains(name)) {
            throw new Refusal(
                    Status.FAILED,
                    "an earlier namespace was also called " + name + ", so the name does not say which run this "
                            + "client belongs to: give it the token that creating the namespace returned");
        }
        call.complete(Values.result(found == null ? null : found.generation()));
    }

    private void create(Arguments in, Invocation call) {
        String name = in.text("NAME");
        long ttlMillis = in.hasMore() ? ttl(in) : NEVER;
        long quota = in.hasMore() && call.rules().hasQuotas() ? quota(in) : LIFTED;
        in.end();
        requireFree(name);
        if (byName.size() >= MAX_NAMESPACES) {
            throw new Refusal(Status.TOO_LARGE, "a cluster may have " + MAX_NAMESPACES + " namespaces; drop one first");
        }
        requireRoomOfTenant(name);
        put(new Namespace(name, nextGeneration(call.era()), after(ttlMillis, call)));
        if (quota != LIFTED) {
            quotas.put(lastGeneration, quota);
        }
        wakeForNextExpiry(call);
        call.complete(lastGeneration);
    }

    private void requireRoomOfTenant(String name) {
        String prefix = tenants.prefixOf(name);
        String lack = lackOfTenant(name);
        if (lack != null) {
            throw new Refusal(Status.FULL, lack);
        } else if (prefix != null
                && byName.tailMap(prefix).keySet().stream()
                                .takeWhile(each -> each.startsWith(prefix))
                                .count()
                        >= SystemTypes.MOST_OF_TENANT) {
            throw new Refusal(Status.TOO_LARGE, SystemTypes.TOO_MANY_OF_TENANT);
        }
    }

    private void requireFree(String name) {
        if (name.isEmpty() || name.contains("/") || name.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
            throw new Refusal(
                    Status.BAD_ARGUMENT, "a namespace's name has 1 to " + MAX_NAME_BYTES + " bytes and no '/'");
        }
        Namespace existing = byName.get(name);
        if (existing != null) {
            String state = drops.containsKey(existing.generation())
                    ? "is being dropped; try again when that is done"
                    : "exists";
            throw new Refusal(Status.FAILED, "namespace " + name + " " + state);
        }
    }

    private void rename(Arguments in, Invocation call) {
        Namespace old = lasting(in);
        Namespace renamed = new Namespace(in.text("NEW_NAME"), old.generation(), after(ttl(in), call));
        long quota = quota(in);
        in.end();
        if (!old.name().startsWith(SystemTypes.PROVISIONAL_PREFIX)) {
            throw new Refusal(
                    Status.FAILED, "namespace " + old.name() + " is not being restored, so it keeps its name");
        }
        requireFree(renamed.name());
        byName.remove(old.name());
        byExpiry.remove(old);
        put(renamed);
        if (quota != LIFTED) {
            quotas.put(old.generation(), quota);
        }
        wakeForNextExpiry(call);
        call.complete(Values.result(null));
    }

    List<SavedNamespace> lastingAt(long now) {
        return byName.values().stream()
                .filter(each -> !drops.containsKey(each.generation()))
                .map(each -> {
                    long left = each.expiresAt() == NEVER ? NEVER : Math.max(1, each.expiresAt() - now);
                    long quota = quotas.getOrDefault(each.generation(), LIFTED);
                    return new SavedNamespace(each.name(), each.generation(), left, quota == WATCHED ? LIFTED : quota);
                })
                .toList();
    }

    /**
     * A directory that has gone back in time has forgotten its latest generations, so each era begins with a random leap.
     * Within an era they are consecutive, since every group keeps the dropped ones as intervals.
     */
    private long nextGeneration(int era) {
        if (era != lastEra) {
            lastEra = era;
            lastGeneration += Integer.toUnsignedLong(era);
        }
        do {
            lastGeneration++;
        } while (known.contains(lastGeneration));
        known.add(lastGeneration);
        return lastGeneration;
    }

    private void adopt(long generation, Invocation call) {
        if (!known.contains(generation) && byName.size() < MAX_NAMESPACES) {
            giveName("lost-", generation);
            known.add(generation);
        }
        call.complete(Values.result(null));
    }

    private String giveName(String prefix, long generation) {
        String name = prefix + generation;
        while (byName.putIfAbsent(name, new Namespace(name, generation, NEVER)) != null) {
            name += "+";
        }
        return name;
    }

    /** A caller that wants the time left must go through the log, as only that moves the group's clock. */
    private void limits(Arguments in, Invocation call) {
        in.end();
        call.complete(Values.result(
                byName.values().stream().map(each -> describe(each, call)).toList()));
    }

    private void noteRounds(Arguments in, Invocation call) {
        Map<Long, String> names =
                byName.values().stream().collect(Collectors.toMap(Namespace::generation, Namespace::name));
        byte[] rounds = in.bytes("ROUNDS");
        LogRules rules = call.rules();
        for (SlowRound round : rules.recordsOutages() ? SlowRound.decode(rounds) : SlowRound.decodeAsVersion6(rounds)) {
            histories.add(round, names.get(round.namespace()), rules);
        }
        call.complete(Values.result(null));
    }

    /** Reads a name and a generation, which is 0 for the latest with that name. */
    private void explain(Arguments in, Invocation call) {
        String name = in.text("NAME");
        long wanted = in.integer("GENERATION");
        in.end();
        long generation = Stream.concat(
                        Stream.ofNullable(byName.get(name)).map(Namespace::generation),
                        histories.generationsCalled(name))
                .filter(each -> wanted == 0 || each == wanted)
                .findFirst()
                .orElseThrow(() -> new Refusal(
                        Status.FAILED, "there is no namespace " + name + ", and none that was dropped lately"));
        call.complete(Values.result(histories.roundsOf(generation)));
    }

    /** Never shortens a life, so that runs which share a namespace may each extend it. */
    private void extend(Arguments in, Invocation call) {
        Namespace old = lasting(in);
        long expiresAt = Math.max(old.expiresAt(), after(ttl(in), call));
        in.end();
        Namespace extended = new Namespace(old.name(), old.generation(), expiresAt);
        put(extended);
        wakeForNextExpiry(call);
        call.complete(Values.result(List.of(describe(extended, call))));
    }

    private void setQuota(Arguments in, Invocation call) {
        Namespace found = lasting(in);
        long quota = quota(in);
        in.end();
        if (quota != LIFTED || quotas.containsKey(found.generation())) {
            quotas.put(found.generation(), quota);
        }
        call.complete(Values.result(List.of(describe(found, call))));
    }

    private void watch(Set<Long> generations, Invocation call) {
        for (Namespace each : byName.values()) {
            if (generations.contains(each.generation()) && quotas.getOrDefault(each.generation(), LIFTED) == LIFTED) {
                quotas.put(each.generation(), WATCHED);
            }
        }
        call.complete(Values.result(null));
    }

    /** The name, the generation, the milliseconds left and the quota. The last two are -1 if there is no limit. */
    private List<Object> describe(Namespace namespace, Invocation call) {
        long left = namespace.expiresAt() == NEVER ? -1 : Math.max(0, namespace.expiresAt() - call.now());
        long quota = quotas.getOrDefault(namespace.generation(), LIFTED);
        return List.of(
                namespace.name(),
                namespace.generation(),
                drops.containsKey(namespace.generation()) ? 0L : left,
                quota == LIFTED || (quota == WATCHED && call.rules().watchesTenants()) ? -1L : quota);
    }

    /** Reads a name and a generation, which is 0 for whichever has the name now. */
    private Namespace lasting(Arguments in) {
        String name = in.text("NAME");
        long generation = in.integer("GENERATION");
        Namespace found = byName.get(name);
        if (found == null || (generation != 0 && generation != found.generation())) {
            throw new Refusal(
                    Status.FAILED, "there is no namespace " + name + (found == null ? "" : " of that generation"));
        }
        if (drops.containsKey(found.generation())) {
            throw new Refusal(Status.FAILED, "namespace " + name + " is being dropped");
        }
        return found;
    }

    private static long ttl(Arguments in) {
        return in.integer("TTL_MILLIS", 1, NEVER);
    }

    private static long quota(Arguments in) {
        long bytes = in.integer("QUOTA_BYTES");
        if (bytes < MIN_QUOTA_BYTES) {
            throw new Refusal(Status.BAD_ARGUMENT, "a quota is at least 1 MiB, not " + bytes + " bytes");
        }
        return bytes;
    }

    private static long after(long millis, Invocation call) {
        return millis >= NEVER - call.now() ? NEVER : call.now() + millis;
    }

    private void drop(Arguments in, Invocation call) {
        Namespace found = byName.get(in.text("NAME"));
        Long generation = in.hasMore() ? in.integer("GENERATION") : null;
        in.end();
        if (found == null || (generation != null && generation != found.generation())) {
            call.complete(Values.result(false));
            return;
        }
        drops.computeIfAbsent(found.generation(), _ -> new Drop()).waiters.add(call.park());
        wakeForNextExpiry(call);
    }

    private void sealed(Set<Long> generations, Invocation call) {
        generations.retainAll(drops.keySet());
        for (long generation : generations) {
            Objects.requireNonNull(drops.get(generation)).sealed = true;
            quotas.remove(generation);
        }
        for (Namespace namespace : List.copyOf(byName.values())) {
            if (generations.contains(namespace.generation())) {
                byName.remove(namespace.name());
                byExpiry.remove(namespace);
                records.onDropped(namespace.generation(), call.now());
                if (call.rules().keepsRunHistories()) {
                    histories.onDropped(namespace.generation(), namespace.name(), call.now());
                }
                if (call.rules().remembersDroppedNames()) {
                    droppedNames.add(namespace.name());
                }
            }
        }
        call.complete(Values.result(null));
    }

    private void dropped(Set<Long> generations, Invocation call) {
        for (long generation : generations) {
            Drop drop = drops.get(generation);
            if (drop != null && drop.sealed) {
                drops.remove(generation);
                for (int i = 0; i < drop.waiters.size(); i++) {
                    call.wake(drop.waiters.get(i), Values.result(i == 0));
                }
            }
        }
        call.complete(Values.result(null));
    }

    /**
     * No generation that a group knows of may be handed out again. One that is new here gets a name, so that its data can
     * be read and dropped. A drop that has begun anywhere, or that an old copy of a group has missed, is made again.
     */
    private void reconcile(NavigableSet<Long> used, NavigableSet<Long> retired, Invocation call) {
        Set<Long> named = byName.values().stream().map(Namespace::generation).collect(Collectors.toSet());
        NavigableSet<Long> found = new TreeSet<>(used);
        found.addAll(retired);
        List<String> given = new ArrayList<>();
        for (long generation : found) {
            if (!known.contains(generation) && !retired.contains(generation)) {
                given.add(giveName("salvaged-", generation));
            } else if (named.contains(generation) ? retired.contains(generation) : used.contains(generation)) {
                drops.putIfAbsent(generation, new Drop());
            }
            known.add(generation);
            lastGeneration = Math.max(lastGeneration, generation);
        }
        wakeForNextExpiry(call);
        call.complete(Values.result(given));
    }

    /** Logs of version 1 have one generation in place of a vector. */
    private static NavigableSet<Long> generations(Arguments in, String name) {
        return switch (in.object(name)) {
            case Long generation -> new TreeSet<>(List.of(generation));
            case long[] generations ->
                Arrays.stream(generations).boxed().collect(Collectors.toCollection(TreeSet::new));
            case null, default -> throw in.bad(name + " must be a vector of longs");
        };
    }

    private long[] pendingIn(NamespaceDrops.Lane lane) {
        return drops.entrySet().stream()
                .filter(drop -> drop.getValue().sealed == lane.sealed
                        && drop.getValue().waiters.isEmpty() != lane.awaited)
                .limit(DROPS_PER_SWEEP)
                .mapToLong(Map.Entry::getKey)
                .toArray();
    }

    private void put(Namespace namespace) {
        Namespace old = byName.put(namespace.name(), namespace);
        if (old != null) {
            byExpiry.remove(old);
        }
        if (namespace.expiresAt() != NEVER) {
            byExpiry.add(namespace);
        }
    }

    private void wakeForNextExpiry(Context context) {
        while (!byExpiry.isEmpty() && drops.containsKey(byExpiry.first().generation())) {
            byExpiry.removeFirst();
        }
        context.wakeAt(byExpiry.isEmpty() ? -1 : byExpiry.first().expiresAt());
    }
}
