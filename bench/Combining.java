import io.muster.objects.*;
import io.muster.objects.core.*;
import io.muster.objects.map.LiveMap;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.*;
import io.muster.protocol.*;
import java.util.function.*;

/**
 * What the arithmetic of a round costs one core: up to 12,000 merges from cold memory, on 256 keys by Zipf. Run it with
 * {@code java -cp cli/target/muster.jar bench/Combining.java}. Figures are nanoseconds for each element,
 * and the bytes of garbage that applying one total leaves.
 */
final Random random = new Random();

final ObjectType map = BuiltInTypes.all().stream()
        .filter(type -> type.name().equals("map"))
        .findFirst()
        .orElseThrow();

final Combiner combiner = map.combiner();

final Pages pages = new Pages(1 << 30);

void main() {
    IO.println("                  add   add hot  write   join   apply    read  garbage    bytes for each element at 2, 16 and 1,000 members");
    measure("doubles", 4096, () -> DoubleStream.generate(random::nextGaussian).limit(4096).toArray());
    measure("eighths", 4096, () -> random.ints(4096, -999, 999).mapToDouble(n -> n / 8.0).toArray());
    measure("30 decades", 4096, () -> random.doubles(4096).map(x -> Math.pow(1e-30, x)).toArray());
    measure("600 decades", 4096, () -> random.doubles(4096, -1, 1).map(x -> Math.pow(1e300, x)).toArray());
    measure("float32", 4096, () -> {
        float[] floats = new float[4096];
        IntStream.range(0, 4096).forEach(i -> floats[i] = (float) random.nextGaussian());
        return floats;
    });
    measure("512 doubles", 512, () -> DoubleStream.generate(random::nextGaussian).limit(512).toArray());
    measure("signed longs", 4096, () -> random.longs(4096, -1L << 40, 1L << 40).toArray());
    measure("512 counts", 512, () -> random.longs(512, 0, 200).toArray());
    measure("1 MiB doubles", 131_072, () -> DoubleStream.generate(random::nextGaussian).limit(131_072).toArray());
    for (double share : new double[] {0.47, 0.16, 0.002}) {
        int length = 573_440;
        measure("int32, " + share, length, () -> random.doubles(length).mapToInt(x -> x < share ? 1 + random.nextInt(9) : 0).toArray());
    }
    measure("doubles, 0.16", 131_072, () -> random.doubles(131_072).map(x -> x < 0.16 ? random.nextGaussian() : 0).toArray());
    measureSparse("sum");
    measureSparse("max");
    IO.println("merge-all, for each key   parse   join   apply");
    for (int keys : new int[] {2000, 100_000}) {
        measureKeys(keys, "counts", () -> 1L);
        measureKeys(keys, "pairs", () -> new double[] {random.nextGaussian(), random.nextDouble()});
    }
}

void measureKeys(int keys, String kind, Supplier<Object> value) {
    Map<String, Object> values = new HashMap<>();
    IntStream.range(0, keys).forEach(key -> values.put("f" + key / 256 + "-" + key % 256, value.get()));
    ByteWriter call = new ByteWriter();
    CallHeader.unrecorded(call, 0, 0);
    int arguments = Operation.begin(call, "map", "m", "merge-all").size();
    Values.write(call, values);
    byte[] bytes = call.toArray();
    double parse = best(keys, () -> partialOf(bytes));
    Partial total = partialOf(bytes);
    double join = total == null ? Double.NaN : best(keys, () -> total.absorb(partialOf(bytes))) - parse;
    LiveObject object = map.create();
    double apply = best(keys, () -> object.apply(new Call("merge-all", new ByteReader(bytes, arguments, bytes.length - arguments))));
    System.out.printf("%,9d %-12s %7.0f %7.0f %7.0f%n", keys, kind, parse, join, apply);
}

record Call(String method, ByteReader arguments) implements Invocation {
    public void complete(byte[] result) {}
    public void complete(long value) {}
    public long park() { throw new UnsupportedOperationException(); }
    public long now() { return 0; }
    public void wake(long waiter, byte[] result) {}
    public void wakeAll(byte[] result) {}
    public void wakeAt(long time) {}
}

void measureSparse(String merge) {
    int length = 2 << 20;
    LiveObject object = map.create();
    call(object, "merge", "root", random.doubles(length, -1, 1).toArray());
    double nanos = best(1000, () -> random.ints(1000, 0, length)
            .forEach(place -> call(object, "merge", "root", new SparseDoubles(length, new int[] {place}, new double[] {0.1}), merge)));
    System.out.printf("%s of one element into %,d: %.0f ns%n", merge, length, nanos);
}

void call(LiveObject object, String method, Object... arguments) {
    object.apply(new Call(method, encodeAll(arguments)));
}

ByteReader encodeAll(Object... values) {
    ByteWriter out = new ByteWriter();
    Arrays.stream(values).forEach(value -> Values.write(out, value));
    return new ByteReader(out.toArray());
}

void measure(String name, int length, Supplier<Object> histogram) {
    double[] weights = IntStream.rangeClosed(1, 256).mapToDouble(rank -> Math.pow(rank, -0.99)).toArray();
    Arrays.parallelPrefix(weights, Double::sum);
    byte[][] calls = new byte[Math.clamp(50_000_000 / length, 1000, 12_000)][];
    int[] keys = new int[calls.length];
    for (int i = 0; i < calls.length; i++) {
        keys[i] = i < 256 ? i : -Arrays.binarySearch(weights, random.nextDouble(weights[255])) - 1;
        ByteWriter call = new ByteWriter();
        CallHeader.unrecorded(call, 0, 0);
        Values.write(Operation.begin(call, "map", "m", "merge"), "root");
        if (i < 100 || length < 10_000) {
            PackedArray.read(encodeAll(histogram.get())).writeCanonical(call);
        }
        calls[i] = i < 100 || length < 10_000 ? call.toArray() : calls[i % 100].clone();
    }
    Partial[] partials = new Partial[256];
    double cold = best(calls.length * length, () -> {
        Arrays.stream(partials).filter(Objects::nonNull).forEach(Partial::release);
        Arrays.fill(partials, null);
        for (int i = 0; i < calls.length; i++) {
            partials[keys[i]] = add(partials[keys[i]], partialOf(calls[i]));
        }
    });
    double hot = best(calls.length * length, () -> sumOf(calls, calls.length, 8).release());
    ByteWriter out = new ByteWriter();
    double write = best(256 * length, () -> Arrays.stream(partials).forEach(partial -> {
        out.truncate(0);
        partial.writeTo(out);
    }));
    byte[][] written = Arrays.stream(partials).map(this::encode).toArray(byte[][]::new);
    double join = best(256 * length, () -> Arrays.stream(written)
            .map(bytes -> combiner.read(bytes, 0, bytes.length))
            .reduce(this::add)
            .ifPresent(Partial::release));
    LiveObject[] maps = Stream.generate(map::create).limit(256).toArray(LiveObject[]::new);
    Runnable applyAll = () -> IntStream.range(0, 256).forEach(key -> maps[key].apply(new Call(Combiner.METHOD, new ByteReader(written[key]))));
    double apply = best(256 * length, applyAll);
    var threads = (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    applyAll.run();
    long garbage = (threads.getCurrentThreadAllocatedBytes() - before) / 256;
    LiveMap few = (LiveMap) map.create();
    IntStream.range(0, 8).forEach(i -> few.apply(new Call(Combiner.METHOD, new ByteReader(encode(partialOf(calls[i]))))));
    double read = best(length, ((Accumulator) few.stored(new Key("root".getBytes(), 0, 4)))::encodeResult);
    System.out.printf("%-14s %6.2f  %6.2f  %6.2f  %6.2f  %6.2f  %6.2f  %7d  ", name, cold, hot, write, join, apply, read, garbage);
    for (int members : new int[] {2, 16, 1000}) {
        System.out.printf("%6.1f", encode(sumOf(calls, members, members)).length / (double) length);
    }
    IO.println();
}

Partial sumOf(byte[][] calls, int members, int distinct) {
    return IntStream.range(0, members).mapToObj(i -> partialOf(calls[i % distinct])).reduce(this::add).orElseThrow();
}

Partial add(Partial sum, Partial member) {
    if (sum != null && !sum.absorb(member, pages)) {
        throw new IllegalStateException("merges did not go together");
    }
    Partial kept = sum == null ? member : sum;
    kept.retain(pages);
    return kept;
}

final CallView view = new CallView();

Partial partialOf(byte[] call) {
    return combiner.of(view.wrap(call, 0, call.length));
}

byte[] encode(Partial partial) {
    ByteWriter out = new ByteWriter();
    partial.writeTo(out);
    return out.toArray();
}

double best(int elements, Runnable work) {
    long best = Long.MAX_VALUE;
    for (long until = System.nanoTime() + 1_000_000_000; System.nanoTime() < until; ) {
        long start = System.nanoTime();
        work.run();
        best = Math.min(best, System.nanoTime() - start);
    }
    return (double) best / elements;
}
