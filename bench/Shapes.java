import io.muster.client.*;

/**
 * Times rounds of other shapes than {@code muster bench round} has, on the cluster at MUSTER_CLUSTER, and checks every total's count.
 * Run it with {@code java -cp cli/target/muster.jar bench/Shapes.java WORKERS SECONDS}. It also runs on release 0.4.0.
 */
static final int MAPS = 64;

static final String CLUSTER = Objects.requireNonNull(System.getenv("MUSTER_CLUSTER"), "set MUSTER_CLUSTER");

/**
 * @param varies whether a chain has from no merges to four, perhaps one after another and beside other calls
 * @param meanPauseMillis how long a worker computes before its chain
 */
record Shape(String name, Object vector, boolean varies, double meanPauseMillis) {}

/** One worker's part in a round. */
record Step(int[] maps, boolean isSideBySide, boolean counts, Duration pause) {}

record Plan(List<Step> steps, long firstMapsCount) {}

void main(String[] arguments) throws Exception {
    int workers = Integer.parseInt(arguments[0]);
    Duration each = Duration.ofSeconds(Integer.parseInt(arguments[1]));
    // The first element of a total counts its merges.
    Random random = new Random();
    double[] doubles = IntStream.range(0, 4096).mapToDouble(i -> i == 0 ? 1 : random.nextGaussian()).toArray();
    long[] longs = IntStream.range(0, 4096).mapToLong(i -> i == 0 ? 1 : random.nextLong(1L << 40)).toArray();
    float[] floats = new float[8192];
    IntStream.range(0, floats.length).forEach(i -> floats[i] = (float) doubles[i % doubles.length]);
    double[] few = Arrays.copyOf(doubles, 512);
    for (Shape shape : List.of(
            new Shape("doubles", doubles, false, 0),
            new Shape("varied", doubles, true, 0),
            new Shape("uneven", doubles, false, 10),
            new Shape("longs", longs, false, 0),
            new Shape("float32", floats, false, 0),
            new Shape("small-varied", few, true, 0),
            new Shape("small-uneven", few, false, 10))) {
        System.out.printf("%s=%.1f ", shape.name, medianMillis(shape, workers, each));
    }
    IO.println();
}

/** Of the later half of the rounds. */
double medianMillis(Shape shape, int workers, Duration length) throws Exception {
    try (Muster owner = Muster.builder().addresses(CLUSTER).connect();
            ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        Namespace run = owner.namespaces().create("shapes-" + UUID.randomUUID(), Duration.ofHours(1));
        Map<Integer, Plan> plans = new ConcurrentHashMap<>();
        List<Long> starts = new CopyOnWriteArrayList<>();
        long endAt = System.nanoTime() + length.toNanos();
        Function<Integer, Plan> draw = round -> {
            starts.add(System.nanoTime());
            return plan(shape, starts.getLast() < endAt || round < 6 ? workers : 0, plans.get(round - 2));
        };
        List<Callable<Void>> programs = IntStream.range(0, workers)
                .<Callable<Void>>mapToObj(worker -> () -> {
                    try (Muster client = Muster.builder().addresses(CLUSTER).namespace(run).clientName("worker-" + worker).connect()) {
                        Plan plan;
                        for (int round = 0; !(plan = plans.computeIfAbsent(round, draw)).steps.isEmpty(); round++) {
                            play(client, shape, plan, plan.steps.get(worker), round);
                        }
                    }
                    return null;
                })
                .toList();
        for (Future<Void> program : threads.invokeAll(programs)) {
            program.get();
        }
        owner.namespaces().drop(run);
        double[] millis = IntStream.range(starts.size() / 2, starts.size())
                .mapToDouble(round -> (starts.get(round) - starts.get(round - 1)) / 1e6)
                .sorted()
                .toArray();
        return millis[millis.length / 2];
    }
}

/** Rounds take turns at two keys. */
Plan plan(Shape shape, int workers, Plan lastOfKey) {
    Random random = ThreadLocalRandom.current();
    List<Step> steps = Stream.generate(() -> new Step(
                    random.doubles(shape.varies ? random.nextInt(5) : 2).mapToInt(x -> (int) Math.pow(MAPS, x) - 1).toArray(),
                    !shape.varies || random.nextBoolean(),
                    shape.varies && random.nextInt(4) == 0,
                    Duration.ofNanos((long) (Math.min(5, random.nextExponential()) * shape.meanPauseMillis * 1e6))))
            .limit(workers)
            .toList();
    long count = steps.stream().flatMapToInt(step -> Arrays.stream(step.maps)).filter(map -> map == 0).count();
    return new Plan(steps, count + (lastOfKey == null ? 0 : lastOfKey.firstMapsCount));
}

void play(Muster client, Shape shape, Plan plan, Step step, int round) throws InterruptedException {
    Thread.sleep(step.pause);
    String key = "key-" + round % 2;
    Object total = client.chainAsync(next -> {
                Runnable merges = () -> Arrays.stream(step.maps).forEach(map -> next.map("stats-" + map).mergeAsync(key, shape.vector));
                if (step.isSideBySide && step.maps.length > 1) {
                    next.sideBySide(merges);
                } else {
                    merges.run();
                }
                if (step.counts) {
                    next.counter("rows").incrementAndGetAsync();
                }
                next.barrier("step", plan.steps.size()).awaitAsync();
                return next.map("stats-0").getAsync(key);
            })
            .join();
    double count = total == null ? 0 : java.lang.reflect.Array.getDouble(total, 0);
    if (count != plan.firstMapsCount) {
        System.err.printf("%s, round %d: a total counts %s merges, not %d%n", shape.name, round, count, plan.firstMapsCount);
        System.exit(1);
    }
    if (round % 20 == 19) {
        client.checkpointAsync(new byte[0]).join();
    }
}
