package io.muster.bench.options;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What to run, as picocli reads it from the command line. */
@SuppressWarnings("FieldCanBeFinal")
public final class BenchOptions {
    private static final Pattern PART = Pattern.compile("(\\d{1,4})/(\\d{1,4})");
    private static final int MAX_BYTES = 16 << 20;
    private static final int MAX_OBJECTS = 60_000_000;
    private static final int MAX_WORKERS = 1_000_000;
    private static final int MAX_LEVEL = 11;
    private static final int MAX_SPREAD_MILLIS = 30_000;
    private static final int MAX_SECONDS = 7 * 24 * 3600;

    /** The workloads, with their default number of objects and rate. A rate of 0 is closed loop. */
    public enum Kind {
        ROUND(256, 0),
        TASKS(256, 0),
        LEVELS(32, 0),
        ALLREDUCE(1, 0),
        MIX(3_000_000, 300_000),
        HOT(1, 0),
        SPREAD(1_000_000, 0),
        BARRIER(1, 0),
        CHURN(10_000, 1000),
        METHODS(10_000_000, 0);

        private final int objects;
        private final int rate;

        Kind(int objects, int rate) {
            this.objects = objects;
            this.rate = rate;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What a histogram holds. */
    public enum Values {
        LONG,
        DOUBLE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Parameters(paramLabel = "WORKLOAD", description = "One of ${COMPLETION-CANDIDATES}.")
    private Kind kind = Kind.ROUND;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Workers in the whole fleet (default: 6000; 48 for levels).")
    private @Nullable Integer workers;

    @Option(
            names = "--tasks",
            paramLabel = "N",
            description = "For levels: the tasks that merge (default: one for each worker).")
    private @Nullable Integer tasks;

    @Option(
            names = "--level",
            paramLabel = "L",
            description =
                    "For levels: a task's counts take from 40 KiB at level 0 to 70 MiB at 11 (default: 8, with 10 MiB).")
    private @Nullable Integer level;

    @Option(names = "--connections", paramLabel = "N", description = "Connections that they share (default: one each).")
    private @Nullable Integer connections;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Calls a second, or new clients for churn. 0 is closed loop.")
    private @Nullable Integer rate;

    @Option(names = "--objects", paramLabel = "N", description = "Objects; for methods, the most keys in a map.")
    private @Nullable Integer objects;

    @Option(
            names = "--bytes",
            paramLabel = "N",
            description =
                    "The histogram's size for round, tasks and allreduce (default: 4096); the largest value for methods.")
    private @Nullable Integer bytes;

    @Option(
            names = "--values",
            paramLabel = "KIND",
            description = "What the histograms of round, tasks and allreduce hold: long (the default) or double.")
    private @Nullable Values values;

    @Option(
            names = "--beside",
            paramLabel = "R",
            description =
                    "For round, tasks and allreduce: adds R small calls a second on the workers' connections, reported apart.")
    private int beside;

    @Option(
            names = "--spread",
            paramLabel = "MS",
            description =
                    "For round, tasks, levels and allreduce: workers arrive evenly over MS milliseconds (default: 0).")
    private int spread;

    @Option(
            names = "--one-by-one",
            description = "For round: send each call when the last is answered, instead of all as a chain.")
    private boolean oneByOne;

    @Option(
            names = "--claim-apart",
            description = "For round: claim in a round trip of its own, instead of beside the last round's read.")
    private boolean claimApart;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "How long to measure (default: 10; 0.1 for each row of methods).")
    private @Nullable Double seconds;

    @Option(names = "--until-eof", description = "Stops measuring as soon as standard input ends.")
    private boolean untilEof;

    @Option(names = "--warmup", paramLabel = "S", description = "How long to run before measuring (default: 8).")
    private double warmup = 8;

    @Option(names = "--seed", paramLabel = "N", description = "Repeats a run's random draws (default: a fresh seed).")
    private long seed = new SecureRandom().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--deadline",
            paramLabel = "S",
            description = "How long a call may go unanswered before it fails (default: 60, and more for large rounds).")
    private @Nullable Double deadline;

    @Option(
            names = "--parked",
            paramLabel = "N",
            description = "Keeps N parties waiting at a barrier beside the workload.")
    private int parked;

    @Option(names = "--bulk", paramLabel = "N", description = "Adds N streams of 1 MiB merges, reported apart.")
    private int bulk;

    @Option(names = "--even", description = "For spread: draws every counter equally often.")
    private boolean even;

    @Option(
            names = "--record",
            description =
                    "Keeps every call, and checks the whole fleet's record at the end. Needs about 500 bytes a call.")
    private boolean record;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Runs part I, from 0, of a fleet spread over N processes.")
    private String part = "0/1";

    @Option(names = "--run", paramLabel = "NAME", description = "The namespace to create; a fleet's parts meet there.")
    private @Nullable String run;

    @Option(names = "--keep", description = "Keeps the namespace instead of dropping it.")
    private boolean keep;

    @Option(
            names = "--progress",
            description = "Prints each second's rate and worst latency, and each round's time, on stderr.")
    private boolean progress;

    /** Throws {@link IllegalArgumentException} with the first thing that is wrong. */
    public void validate() {
        require(part() < parts(), "--part counts from 0, so I must be below N");
        require(parts() == 1 || run != null, "--part needs --run NAME, the same for every part");
        requireRange("--workers", workers(), parts(), MAX_WORKERS);
        requireRange("--tasks", tasks(), 1, MAX_WORKERS);
        requireOnlyFor("--tasks", tasks != null, Kind.LEVELS);
        requireRange("--level", level(), 0, MAX_LEVEL);
        requireOnlyFor("--level", level != null, Kind.LEVELS);
        require(objects == null || kind != Kind.LEVELS, "--objects does not apply to levels");
        requireRange("--connections", connections(), parts(), MAX_WORKERS);
        requireRange("--rate", rate(), kind == Kind.CHURN ? 1 : 0, 100_000_000);
        requireRange(
                "--objects",
                objects(),
                kind == Kind.MIX ? 5 : 1,
                kind == Kind.ROUND || kind == Kind.TASKS ? 100_000 : MAX_OBJECTS);
        requireRange("--bytes", bytes(), Long.BYTES, MAX_BYTES);
        require(bytes() % Long.BYTES == 0, "--bytes must be a multiple of 8");
        requireRange("--warmup", warmup, 0, MAX_SECONDS);
        require(seconds() > 0 && seconds() <= MAX_SECONDS, "--seconds must be above 0 and at most a week");
        require(
                deadlineSeconds() >= 0.001 && deadlineSeconds() <= MAX_SECONDS,
                "--deadline must be from 0.001 to a week of seconds");
        require(!untilEof || kind != Kind.METHODS, "--until-eof does not apply to methods");
        requireRange("--parked", parked, 0, MAX_WORKERS);
        requireRange("--bulk", bulk, 0, 1000);
        requireOnlyFor("--rate", rate != null, Kind.MIX, Kind.HOT, Kind.SPREAD, Kind.CHURN);
        requireOnlyFor("--bytes", bytes != null, Kind.ROUND, Kind.TASKS, Kind.ALLREDUCE, Kind.METHODS);
        requireOnlyFor("--values", values != null, Kind.ROUND, Kind.TASKS, Kind.ALLREDUCE);
        requireRange("--beside", beside, 0, 100_000_000);
        requireOnlyFor("--beside", beside > 0, Kind.ROUND, Kind.TASKS, Kind.ALLREDUCE);
        requireRange("--spread", spread, 0, MAX_SPREAD_MILLIS);
        requireOnlyFor("--spread", spread > 0, Kind.ROUND, Kind.TASKS, Kind.LEVELS, Kind.ALLREDUCE);
        requireOnlyFor("--one-by-one", oneByOne, Kind.ROUND);
        requireOnlyFor("--claim-apart", claimApart, Kind.ROUND);
        requireOnlyFor("--parked", parked > 0, Kind.MIX, Kind.HOT, Kind.SPREAD);
        requireOnlyFor("--even", even, Kind.SPREAD);
        requireOnlyFor("--record", record, Kind.MIX, Kind.HOT, Kind.SPREAD);
        require(!record || bulk == 0, "--record cannot keep the calls of --bulk");
        require(kind != Kind.METHODS || (parts() == 1 && bulk == 0), "methods takes neither --part nor --bulk");
    }

    private void requireOnlyFor(String option, boolean given, Kind... kinds) {
        require(!given || List.of(kinds).contains(kind), option + " applies only to " + List.of(kinds));
    }

    private static void requireRange(String option, double value, long least, long most) {
        require(value >= least && value <= most, option + " must be from " + least + " to " + most);
    }

    private static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new IllegalArgumentException(complaint);
        }
    }

    /** Everything that the parts of a fleet must agree on. */
    public String shape() {
        return "%s --workers %d --connections %d --rate %d --objects %d --bytes %d --parked %d --bulk %d in %d parts"
                        .formatted(kind, workers(), connections(), rate(), objects(), bytes(), parked, bulk, parts())
                + " for " + warmup + " + " + seconds() + " s" + (even ? " --even" : "") + (record ? " --record" : "")
                + " --values " + values() + " --beside " + beside + " --spread " + spread
                + (kind == Kind.LEVELS ? " --tasks " + tasks() + " --level " + level() : "");
    }

    public Kind kind() {
        return kind;
    }

    public int workers() {
        return workers != null ? workers : kind == Kind.LEVELS ? 48 : 6000;
    }

    public int tasks() {
        return tasks == null ? workers() : tasks;
    }

    public int level() {
        return level == null ? 8 : level;
    }

    public int connections() {
        return connections == null ? workers() : Math.min(connections, workers());
    }

    public int rate() {
        return rate == null ? kind.rate : rate;
    }

    public int objects() {
        return objects == null || kind == Kind.HOT ? kind.objects : objects;
    }

    public int bytes() {
        return bytes != null ? bytes : kind == Kind.METHODS ? MAX_BYTES : 4096;
    }

    public Values values() {
        return values == null ? Values.LONG : values;
    }

    public int beside() {
        return beside;
    }

    public Duration spread() {
        return Duration.ofMillis(spread);
    }

    public boolean claimApart() {
        return claimApart;
    }

    public boolean oneByOne() {
        return oneByOne;
    }

    public double seconds() {
        return seconds != null ? seconds : untilEof ? MAX_SECONDS : kind == Kind.METHODS ? 0.1 : 10;
    }

    public boolean untilEof() {
        return untilEof;
    }

    public double warmup() {
        return warmup;
    }

    public long seed() {
        return seed;
    }

    public Duration deadline() {
        return Duration.ofMillis((long) (deadlineSeconds() * 1000));
    }

    /** A round's last call waits for all of its bytes, for which this allows 50 MB a second. */
    private double deadlineSeconds() {
        double roundBytes =
                kind == Kind.ROUND || kind == Kind.TASKS || kind == Kind.ALLREDUCE ? 2.0 * workers() * bytes() : 0;
        return deadline != null ? deadline : Math.clamp(roundBytes / 50e6, 60, MAX_SECONDS);
    }

    /** More than a run can take, loading and checking included. */
    public Duration lifetime() {
        return Duration.ofSeconds((long) (warmup + seconds())).plus(deadline()).plusHours(2);
    }

    public boolean even() {
        return even;
    }

    public boolean record() {
        return record;
    }

    public int parked() {
        return parked;
    }

    public int bulk() {
        return bulk;
    }

    public int part() {
        return partNumber(1);
    }

    public int parts() {
        return partNumber(2);
    }

    private int partNumber(int group) {
        Matcher matcher = PART.matcher(part);
        require(matcher.matches(), "--part must look like 0/4, not " + part);
        return Integer.parseInt(matcher.group(group));
    }

    public @Nullable String run() {
        return run;
    }

    public boolean keep() {
        return keep;
    }

    public boolean progress() {
        return progress;
    }
}
