package io.muster.state.methods;

import static io.muster.state.methods.Payload.BYTES;
import static io.muster.state.methods.Payload.MESSAGES;
import static io.muster.state.methods.Payload.NAMES;
import static io.muster.state.methods.Payload.NONE;
import static io.muster.state.methods.Payload.RECEIPTS;
import static io.muster.state.methods.Payload.TERMS;
import static io.muster.state.methods.Payload.VALUES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.tasks.Haste;
import io.muster.objects.tasks.Setback;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;

/** The generators of calls for every method of the built-in types. A new method needs a line here. */
@SuppressWarnings("EnumOrdinal") // Calls carry ordinals.
final class Usages {
    /** More parties, permits or tasks than a series has calls. */
    private static final int CROWD = 1000;

    /** An allreduce keeps the totals of more. */
    private static final int FEW_ROUNDS = 12;

    private static final int LEASE_MILLIS = 10_000;
    private static final long[] A_RECEIPT = {0, 1, 1};

    private final List<Usage> all = new ArrayList<>();
    private String type = "";

    private Usages() {}

    static List<Usage> all() {
        Usages usages = new Usages();
        usages.ofCounter();
        usages.ofValue();
        usages.ofCheckpoint();
        usages.ofMap();
        usages.ofLatch();
        usages.ofBarrier();
        usages.ofAllreduce();
        usages.ofQueue();
        usages.ofSemaphore();
        usages.ofTasks();
        usages.ofWaves();
        usages.ofRunCalls();
        return usages.all;
    }

    private void ofCounter() {
        type = "counter";
        add("get", "", NONE, _ -> List.of());
        add("set add get-and-add", "", NONE, s -> List.of(s.id() << 30));
        add("compare-and-set", "", NONE, s -> List.of(s.index, s.index + 1));
        add("claim", "", NONE, _ -> List.of(2, CROWD));
    }

    private void ofValue() {
        type = "value";
        add("set", "", VALUES, s -> List.of(s.payload()));
        add("set", "for a waiter", VALUES, s -> after(s.prepare("await"), s.payload()));
        add("compare-and-set", "", VALUES, s -> Arrays.asList(null, s.payload()));
        add("get await", "of a value", VALUES, s -> after(s.prepare("set", s.payload())));
        add("await", "that waits", NONE, _ -> List.of());
    }

    private void ofCheckpoint() {
        type = "checkpoint";
        add("store", "", VALUES, s -> List.of(s.id(), 1, new byte[16], s.payload()));
        add("save", "", VALUES, s -> List.of(s.id(), s.payload()));
        add("load get", "", VALUES, s -> after(s.prepare("store", s.id(), 1, new byte[16], s.payload())));
    }

    private void ofMap() {
        type = "map";
        add("put put-if-absent set", "to a new key", VALUES, s -> List.of(s.key(), s.payload()));
        add("put put-if-absent set", "to a sum", TERMS, s -> List.of(summedKey(s), s.payload()));
        add("put merge", "to a named key", NAMES, s -> List.of(s.payload(), 1));
        add("compare-and-set", "", VALUES, s -> Arrays.asList(s.key(), null, s.payload()));
        add("get get-all remove", "of a value", VALUES, s -> List.of(storedKey(s)));
        add("get get-all remove", "of a sum", TERMS, s -> List.of(summedKey(s)));
        add("size all keys", "", NAMES, s -> after(s.prepare("put", s.payload(), 1)));
        add("page", "", TERMS, s -> after(summedKey(s), s.key(), 2));
        for (String op : List.of("sum", "max")) {
            add("merge merge-and-get", op + " into a new key", TERMS, s -> List.of(s.key(), s.payload(), op));
            add("merge merge-and-get", op + " into one key", TERMS, s -> List.of("one", s.payload(), op));
            add("merge", op + " into a value", TERMS, s -> List.of(storedKey(s), s.payload(), op));
            add("merge", op + " into a sum", TERMS, s -> List.of(summedKey(s), s.payload(), op));
        }
        add("merge-all", "into new keys", TERMS, s -> List.of(termsFor(s.key(), s)));
        add("merge-all", "into the same keys", TERMS, s -> List.of(termsFor("same", s)));
    }

    private static String storedKey(Scene scene) {
        scene.prepare("put", scene.key(), scene.payload());
        return scene.key();
    }

    private static String summedKey(Scene scene) {
        scene.prepare("merge", scene.key(), scene.payload());
        return scene.key();
    }

    private static Map<String, Object> termsFor(String prefix, Scene scene) {
        Map<String, Object> terms = new TreeMap<>();
        List.of("a", "b", "c").forEach(suffix -> terms.put(prefix + suffix, scene.payload()));
        return terms;
    }

    private void ofLatch() {
        type = "latch";
        add("init", "", NONE, _ -> List.of(CROWD));
        add("count count-down await", "", NONE, s -> after(s.prepare("init", CROWD)));
        add("count-down", "by name", NAMES, s -> after(s.prepare("init", CROWD), s.payload()));
        add("count-down", "by number", NONE, s -> after(s.prepare("init", CROWD), s.index));
    }

    private void ofBarrier() {
        type = "barrier";
        add("await arrive", "anonymously", NONE, _ -> List.of(CROWD));
        add("await arrive", "by name", NAMES, s -> List.of(CROWD, s.payload(), 0));
        add("await arrive", "by number", NONE, s -> List.of(CROWD, CROWD - s.id(), 0));
        add("await arrive", "as a round's last", NAMES, s -> List.of(1, s.payload(), s.index));
        add("await-round", "", NONE, s -> List.of(s.index));
        add("status", "", NAMES, s -> after(s.prepare("arrive", CROWD, s.payload(), 0)));
        add("abort", "", MESSAGES, s -> after(s.prepare("await", CROWD), s.payload()));
    }

    private void ofAllreduce() {
        type = "allreduce";
        add("reduce contribute", "to one round", TERMS, s -> List.of(CROWD, s.index, 0, "sum", s.payload()));
        add("reduce contribute", "to a new round", TERMS, s -> List.of(2, 0, s.index, "sum", s.payload()));
        add("reduce contribute", "as a round's only", TERMS, s -> List.of(1, 0, s.index, "sum", s.payload()));
        add("reduce contribute", "as a round's last", TERMS, s -> {
            s.prepare("reduce", 2, 0, s.index, "sum", s.payload());
            return List.of(2, 1, s.index, "sum", s.payload());
        });
        add("allgather", "to one round", VALUES, s -> List.of(CROWD, s.index, 0, s.payload()));
        add("allgather", "as a round's last", VALUES, s -> {
            s.prepare("allgather", 2, 0, s.index, s.payload());
            return List.of(2, 1, s.index, s.payload());
        });
        add("broadcast", "by the root", VALUES, s -> List.of(2, 0, s.index, 0, s.payload()));
        add("broadcast", "by the last", VALUES, s -> {
            s.prepare("broadcast", 2, 0, s.index, 0, s.payload());
            return Arrays.asList(2, 1, s.index, 0, null);
        });
        add("total", "that waits", NONE, s -> List.of(s.index));
        add("total keep-from", "of an ended round", TERMS, s -> {
            if (s.index < FEW_ROUNDS) {
                s.prepare("contribute", 1, 0, s.index, "sum", s.payload());
            }
            return List.of(s.index % FEW_ROUNDS);
        });
        add("fail", "", MESSAGES, s -> List.of(2, 0, s.index, s.payload()));
        add("status", "", NONE, s -> after(s.prepare("contribute", 2, 0, s.index, "sum", 1)));
        add("abort", "", MESSAGES, s -> after(s.prepare("reduce", 2, 0, s.index, "sum", 1), s.payload()));
    }

    private void ofQueue() {
        type = "queue";
        add("put", "", VALUES, s -> List.of(s.payload()));
        add("put", "for a waiter", VALUES, s -> after(s.prepare("receive", s.leaseKey()), s.payload()));
        add("put-all", "", VALUES, s -> List.of(s.payload(), s.payload(), s.payload()));
        add("put-all", "for a waiter", NONE, s -> after(s.prepare("receive-many", s.leaseKey(), 50), fiftyItems()));
        add(
                "receive-many try-receive-many",
                "of items",
                NONE,
                s -> after(s.prepare("put-all", fiftyItems()), s.leaseKey(), 50));
        add("receive-many try-receive-many", "of nothing", NONE, s -> List.of(s.leaseKey(), 50));
        add("forfeit", "", VALUES, s -> {
            s.prepare("put", s.payload());
            return after(s.prepare("receive", s.leaseKey()), new ByteReader(s.leaseKey()).i64());
        });
        add("size peek", "", VALUES, s -> after(s.prepare("put", s.payload())));
        add("receive try-receive", "of an item", VALUES, s -> after(s.prepare("put", s.payload()), s.leaseKey()));
        add("receive try-receive", "of nothing", NONE, s -> List.of(s.leaseKey()));
        add("renew release let-go confirm confirm-take confirm-poll", "", VALUES, s -> {
            s.prepare("put", s.payload());
            return after(s.prepare("receive", s.leaseKey()), s.leaseKey());
        });
    }

    private static Object[] fiftyItems() {
        return Collections.nCopies(50, 7).toArray();
    }

    private void ofSemaphore() {
        type = "semaphore";
        add("init", "", NONE, _ -> List.of(CROWD));
        add("available", "", NONE, s -> after(s.prepare("init", CROWD)));
        add("acquire", "that is granted", NONE, s -> after(s.prepare("init", CROWD), s.leaseKey(), 1));
        add("acquire", "that waits", NONE, s -> List.of(s.leaseKey(), 1));
        add("renew release let-go", "", NONE, s -> {
            s.prepare("init", CROWD);
            return after(s.prepare("acquire", s.leaseKey(), 1), s.leaseKey());
        });
    }

    private void ofRunCalls() {
        type = "run:calls";
        add("open", "", NONE, s -> List.of(s.id(), 0, 0, false));
        add("put", "", BYTES, s -> List.of(0, s.id(), s.key(), s.payload()));
        add("put", "for an idle worker", BYTES, s -> after(asked(s, seated(s)), 0, s.id(), "f", s.payload()));
        add("cancel is-taken look", "", BYTES, s -> after(submitted(s), 0, s.id()));
        add("waiting", "", BYTES, s -> after(submitted(s), 0));
        add("status", "", NONE, s -> after(taken(s)));
        add("acquire", "", NONE, s -> List.of(s.leaseKey(), 1));
        add("renew release let-go", "", NONE, s -> after(taken(s), s.leaseKey()));
        add("forfeit", "", NONE, s -> after(taken(s), new ByteReader(s.leaseKey()).i64()));
        add("next", "that waits", NAMES, s -> List.of(0, seated(s), s.payload(), -1, true, 0));
        add("next", "of a call", BYTES, s -> after(submitted(s), 0, seated(s), "ada", -1, true, 0));
        add("finish", "", BYTES, s -> List.of(0, taken(s), 0, 1, 1, s.id(), s.payload()));
        add("finish-next", "", BYTES, s -> List.of(0, seated(s), "ada", -1, true, 0, 0, 1, 1, made(s), s.payload()));
        add("collect", "that waits", NONE, _ -> List.of(0, 0));
        add("collect", "of a report", BYTES, s -> after(reported(s), 0, s.index));
        add("reports", "", BYTES, s -> after(reported(s), s.index));
        add("forget", "", BYTES, s -> after(reported(s), 0, s.id(), s.id()));
    }

    private static Object seated(Scene scene) {
        return scene.prepare("acquire", scene.leaseKey(), 1);
    }

    private static Object asked(Scene scene, Object lease) {
        return scene.prepare("next", 0, lease, "ada", -1, true, 0);
    }

    private static Object submitted(Scene scene) {
        return scene.prepare("put", 0, scene.id(), "f", scene.payload() instanceof byte[] call ? call : new byte[1]);
    }

    /** Returns the lease of a new worker, which holds a new call. */
    private static Object taken(Scene scene) {
        Object lease = seated(scene);
        submitted(scene);
        asked(scene, lease);
        return lease;
    }

    /** Returns the number of a new call, which another worker holds. */
    private static long made(Scene scene) {
        scene.prepare("put", 0, scene.id(), "f", new byte[1]);
        asked(
                scene,
                scene.prepare(
                        "acquire", new ByteWriter().i64(2).i64(scene.index).toArray(), 1));
        return scene.id();
    }

    private static Object reported(Scene scene) {
        return scene.prepare("finish", 0, taken(scene), 0, 1, 1, scene.id(), scene.payload());
    }

    private void ofTasks() {
        type = "tasks";
        add("grant grant-next", "of one task", NAMES, s -> claim(s, s.payload(), 1));
        add("grant grant-next", "of many tasks", NONE, s -> claim(s, "ada", 50));
        add("grant grant-next", "of a team", NONE, Usages::claimOfTeam);
        add("await", "", NONE, _ -> List.of(CROWD));
        add("watch", "", NONE, s -> after(granted(s), CROWD, 1));
        add("decide", "", RECEIPTS, s -> after(granted(s), CROWD, s.id(), s.task(), s.payload(), s.id()));
        add("applied", "", NONE, s -> after(decided(s), s.id()));
        add("applied", "with an error", MESSAGES, s -> after(s.index == 0 ? decided(s) : 0, s.id(), s.payload()));
        add("settle", "", NONE, s -> after(granted(s), s.id(), -s.id()));
        add("alive", "", NONE, s -> after(granted(s), (Object) new long[] {s.id()}));
        add("is-won", "", NONE, s -> after(granted(s), s.index));
        add("lease-staging end-staging release vacate forfeit", "", NONE, s -> after(granted(s), s.id()));
        add("renew", "", NONE, s -> after(granted(s), s.id(), s.task()));
        add("hold", "", NAMES, s -> after(granted(s), -s.id(), s.index, s.payload(), LEASE_MILLIS));
        add("fail", "", MESSAGES, s -> after(granted(s), s.id(), s.index, s.payload(), traceback(s)));
        add("status failures unwritten handover reopen", "", NONE, s -> after(decided(s)));
        add("abort", "", MESSAGES, s -> after(granted(s), s.payload()));
        add("join", "", NONE, _ -> List.of(CROWD));
        add("commit finish", "", NONE, s -> after(s.prepare("join", CROWD), s.id(), s.index));
    }

    private void ofWaves() {
        add(
                "reserve",
                "",
                NONE,
                s -> after(granted(s), reservation(s, Haste.CONTENT).toArray()));
        add(
                "attend",
                "",
                NONE,
                s -> List.of(CROWD, s.id(), new long[] {(Long) reserved(s).get(1)}));
        add("await-rivals", "", NONE, s -> after(reserved(s), CROWD, s.task()));
        add("dismiss", "", NONE, s -> after(reserved(s), s.id()));
        add("decide-wave", "", RECEIPTS, s -> List.of(tryOf(s), s.payload()));
        add("give-up", "", NONE, s -> List.of(tryOf(s), Setback.LOST_SUMS.ordinal(), new long[] {s.id()}));
    }

    private static List<?> claim(Scene scene, Object holder, int tasks) {
        return List.of(CROWD * tasks, scene.id(), true, 0, holder, LEASE_MILLIS, tasks, true);
    }

    private static List<?> claimOfTeam(Scene scene) {
        long[] held = LongStream.range(4L * scene.index, 4L * scene.index + 4).toArray();
        return List.of(
                4 * CROWD,
                scene.id(),
                true,
                0,
                "ada",
                LEASE_MILLIS,
                1,
                true,
                new byte[0],
                false,
                4,
                100,
                0,
                true,
                held);
    }

    private static Object granted(Scene scene) {
        return scene.prepare("grant", claim(scene, "ada", 1).toArray());
    }

    private static Object decided(Scene scene) {
        granted(scene);
        return scene.prepare("decide", CROWD, scene.id(), scene.task(), A_RECEIPT, scene.id());
    }

    private static byte[] traceback(Scene scene) {
        return scene.payload().toString().getBytes(UTF_8);
    }

    private static List<?> reservation(Scene scene, Haste haste) {
        return List.of(CROWD, scene.id(), 1, haste.ordinal(), 0, 100, scene.id(), scene.task());
    }

    private static List<?> reserved(Scene scene) {
        granted(scene);
        return (List<?>)
                scene.prepare("reserve", reservation(scene, Haste.MUST_GO_ON).toArray());
    }

    /** A set has one try at a time, so only the first call to it names one that stands. */
    private static long tryOf(Scene scene) {
        long[] order = (long[]) reserved(scene).getFirst();
        return scene.index == 0 ? order[0] : scene.id();
    }

    /** The arguments, once the first expression has prepared the object. */
    private static List<?> after(Object unusedAnswer, Object... arguments) {
        return List.of(arguments);
    }

    private void add(String methods, String how, List<Payload> payloads, Function<Scene, List<?>> arguments) {
        for (String method : methods.split(" ", -1)) {
            all.add(new Usage(type, method, how, payloads, arguments));
        }
    }
}
