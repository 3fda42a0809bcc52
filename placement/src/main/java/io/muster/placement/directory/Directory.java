package io.muster.placement.directory;

import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.values.Refusal;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.MapEdit;
import io.muster.placement.map.Member;
import io.muster.protocol.ByteReader;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@code $cluster} object: the one true {@link ClusterMap}. It starts empty, and the directory's first primary
 * seeds it. No method counts as growth, because adding a node is how a full cluster gets room.
 */
public final class Directory implements LiveObject {
    public static final String SEED = "$seed";
    public static final String CHANGES = "$changes";
    public static final String ANNOUNCE = "$announce";
    public static final String REPORT = "$report";
    public static final String DECIDE = "$decide";
    public static final String STAND_ASIDE = "$stand-aside";
    public static final String NOTE_OUTVOTED = "$note-outvoted";

    /** {@code VERSION ROSTER}. It is logged under the earlier version, whose release lacks it, so only a pinned node may call it. */
    public static final String RAISE = "$raise";

    /** {@code COUNT [ROSTER]}: how many replicas each group is to have. */
    public static final String REPLICAS = "replicas";

    /** {@code MAP VERSION}: the first call in a directory that version 0.1.0 forced. Only replayed. */
    static final String LEGACY_RENEW = "$renew";

    static final DeclaredType TYPE = new DeclaredType(
                    SystemTypes.CLUSTER,
                    Directory::new,
                    Map.ofEntries(
                            Map.entry("map", READS),
                            Map.entry("join", UPDATES),
                            Map.entry("drain", UPDATES),
                            Map.entry("cancel-drain", UPDATES),
                            Map.entry("cordon", UPDATES),
                            Map.entry("cancel-cordon", UPDATES),
                            Map.entry(SEED, UPDATES),
                            Map.entry(LEGACY_RENEW, UPDATES),
                            Map.entry(CHANGES, READS),
                            Map.entry(ANNOUNCE, UPDATES),
                            Map.entry(STAND_ASIDE, UPDATES),
                            Map.entry(NOTE_OUTVOTED, UPDATES),
                            Map.entry(RAISE, UPDATES),
                            Map.entry(REPORT, UPDATES),
                            Map.entry(DECIDE, UPDATES)))
            .withMethodsSince(7, Map.of(REPLICAS, UPDATES));

    private static final int BYTES_PER_ENTRY = 250;

    private final Map<Long, Member> earlyJoins = new TreeMap<>();
    private @Nullable ClusterMap map;

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments in = new Arguments(call);
        try {
            switch (call.method()) {
                case "map" -> call.complete(Values.result(map == null ? null : map.encode()));
                case CHANGES -> call.complete(Values.result(changesSince(in.integer("VERSION"))));
                case SEED -> seed(ClusterMap.decode(in.bytes("MAP")), call);
                case LEGACY_RENEW -> renew(ClusterMap.decode(in.bytes("MAP")), in.integer("VERSION"), call);
                case "join" -> join(readMember(in), call);
                case "drain" -> call.complete(Values.result(edit(edit -> edit.drain(toDrain(in, call)))));
                case "cancel-drain" ->
                    call.complete(Values.result(edit(edit -> edit.cancelDrain(named(in.object("NODE"), in)))));
                case "cordon" -> call.complete(Values.result(edit(edit -> edit.cordon(named(in.object("NODE"), in)))));
                case "cancel-cordon" ->
                    call.complete(Values.result(edit(edit -> edit.cancelCordon(named(in.object("NODE"), in)))));
                case REPLICAS -> call.complete(Values.result(edit(edit -> edit.setReplicas(countOfReplicas(in)))));
                case STAND_ASIDE -> editForNode(edit -> standAside(in, edit), call);
                case ANNOUNCE -> editForNode(edit -> edit.announce(readMember(in)), call);
                case NOTE_OUTVOTED ->
                    editForNode(edit -> edit.noteOutvoted((int) in.integer("NODE"), in.integer("VERSION")), call);
                case RAISE -> editForNode(edit -> edit.raise((int) in.integer("VERSION"), in.integer("ROSTER")), call);
                case REPORT -> editForNode(edit -> report(in, edit), call);
                case DECIDE ->
                    editForNode(edit -> edit.follow(in.integer("VERSION"), Directive.decode(in.bytes("ORDERS"))), call);
                default -> throw TYPE.noSuchMethod(call);
            }
        } catch (MalformedException | IllegalArgumentException e) {
            throw new Refusal(Status.BAD_ARGUMENT, call.method() + ": " + e.getMessage());
        }
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        earlyJoins.remove(waiter);
        return true;
    }

    @Override
    public Saved save() {
        ClusterMap savedMap = map;
        Map<Long, Member> savedJoins = new TreeMap<>(earlyJoins);
        return out -> {
            out.blob(savedMap == null ? new byte[0] : savedMap.encode()).varint(savedJoins.size());
            savedJoins.forEach((waiter, member) -> member.write(out.varint(waiter)));
            return false;
        };
    }

    @Override
    public void restore(ByteReader part) {
        byte[] encoded = part.blob();
        map = encoded.length == 0 ? null : ClusterMap.decode(encoded);
        earlyJoins.putAll(part.map(ByteReader::varint, Member::read));
    }

    @Override
    public long bytes() {
        long entries =
                map == null ? 1 : map.groups().size() + map.membersAndRemoved().size();
        return BYTES_PER_ENTRY * (entries + earlyJoins.size());
    }

    /** Null asks for a seed. A node knows more than the directory only at the start. */
    private byte @Nullable [] changesSince(long version) {
        return map == null || map.version() < version ? null : map.changesSince(version);
    }

    private void seed(ClusterMap first, Invocation call) {
        if (map == null || map.version() < first.version()) {
            map = first;
            earlyJoins.forEach((waiter, member) -> call.wake(waiter, admit(member)));
            earlyJoins.clear();
        }
        call.complete(seeded().version());
    }

    private void renew(ClusterMap known, long version, Invocation call) {
        ClusterMap newest = map == null || map.version() < known.version() ? known : map;
        seed(newest.renewedAt(Math.max(version, newest.version() + 1)), call);
    }

    private void join(Member details, Invocation call) {
        if (map == null) {
            earlyJoins.put(call.park(), details);
        } else {
            call.complete(admit(details));
        }
    }

    private byte[] admit(Member details) {
        MapEdit edit = new MapEdit(seeded());
        int id = edit.join(details);
        map = edit.result();
        return Values.result(List.of(id, map.encode()));
    }

    private static void standAside(Arguments in, MapEdit edit) {
        edit.standAside(
                (int) in.integer("NODE"),
                in.integer("VERSION"),
                Member.Aside.valueOf(String.valueOf(in.object("WHY"))),
                (int) in.integer("LAG"));
    }

    private static void report(Arguments in, MapEdit edit) {
        while (in.hasMore()) {
            edit.report((int) in.integer("GROUP"), (int) in.integer("END"), in.integer("PLAN"));
        }
    }

    private void editForNode(Consumer<MapEdit> change, Invocation call) {
        edit(change);
        call.complete(seeded().version());
    }

    private boolean edit(Consumer<MapEdit> change) {
        ClusterMap before = seeded();
        MapEdit edit = new MapEdit(before);
        change.accept(edit);
        map = edit.result();
        return map.version() > before.version();
    }

    /** {@code NODE [ROSTER]}: the caller has checked the drain against the members of that roster version. */
    private Member toDrain(Arguments in, Invocation call) {
        Object name = in.object("NODE");
        if (call.rules().checksRosterOfDrains()) {
            requireSameRoster(in, "the drain");
        }
        return named(name, in);
    }

    private int countOfReplicas(Arguments in) {
        int count = Math.clamp(in.integer("COUNT"), Integer.MIN_VALUE, Integer.MAX_VALUE);
        requireSameRoster(in, "the count of replicas");
        in.end();
        return count;
    }

    private void requireSameRoster(Arguments in, String checked) {
        if (in.hasMore() && in.integer("ROSTER") != seeded().header().rosterVersion()) {
            throw new Refusal(Status.ABORTED, "the cluster's members have changed since " + checked + " was checked");
        }
    }

    private Member named(@Nullable Object name, Arguments in) {
        in.end();
        Member member = name instanceof Long id && id <= Member.MAX_ID && id >= 0
                ? seeded().member(id.intValue())
                : seeded().memberAt(String.valueOf(name));
        if (member == null || member.state() == Member.State.REMOVED) {
            throw new Refusal(Status.FAILED, name + " is not a member of this cluster");
        }
        return member;
    }

    private static Member readMember(Arguments in) {
        return Member.read(new ByteReader(in.bytes("DETAILS")));
    }

    private ClusterMap seeded() {
        if (map == null) {
            throw new Refusal(Status.FAILED, "the cluster is still starting; try again in a moment");
        }
        return map;
    }
}
