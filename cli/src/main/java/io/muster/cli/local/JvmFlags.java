package io.muster.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import io.muster.cli.common.ThisProgram;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** The JVM flags of a node that shares this machine with others: those of any node, and its share of the machine. */
public final class JvmFlags {
    /** Halves the work of a node's start, where somebody has made it with {@code -XX:ArchiveClassesAtExit}. */
    public static final Path CLASS_ARCHIVE = ThisProgram.JAR.resolveSibling("nodes.jsa");

    private static final int MIN_HEAP_MIB = 256;
    private static final int MAX_HEAP_MIB = 8192;
    private static final int MAX_CORES = 8;
    private static final int FEW_CORES = 2;

    /**
     * With the cache, any method that was hot in tuning is optimized after 2,048 calls. Where the compiler takes its time from the
     * workers, eight times as many halve its work. A node with cores of its own would warm up later. See journal/fresh-nodes.md.
     */
    private static final String OPTIMIZE_LATER = "-XX:Tier2InvokeNotifyFreqLog=14";

    /** Heaps get half the memory. The rest is for buffers, the page cache and the workers. */
    private static final int HEAPS_PER_MACHINE = 2;

    private JvmFlags() {}

    public static List<String> forOneOf(int nodes, boolean pinnedToCpus) throws IOException {
        return forOneOf(nodes, nodes, pinnedToCpus, List.of());
    }

    static List<String> forOneOf(int nodes, int sharingMemory, boolean pinnedToCpus, List<String> more)
            throws IOException {
        List<String> flags = new ArrayList<>();
        try (InputStream file = Objects.requireNonNull(JvmFlags.class.getResourceAsStream("/node-jvm.options"))) {
            new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .forEach(flags::add);
        }
        long memoryMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        int heapMib = Math.clamp(memoryMib / HEAPS_PER_MACHINE / sharingMemory, MIN_HEAP_MIB, MAX_HEAP_MIB);
        // Unlike -Xmx and -Xms, shares give way to a size in MUSTER_JAVA_OPTS, instead of contradicting it.
        double heapPercent = Math.min(100, 100.0 * heapMib / memoryMib);
        flags.add(String.format(Locale.ROOT, "-XX:MaxRAMPercentage=%f", heapPercent));
        flags.add(String.format(Locale.ROOT, "-XX:InitialRAMPercentage=%f", heapPercent / 4));
        int cores = Math.clamp(Runtime.getRuntime().availableProcessors() / nodes, 1, MAX_CORES);
        boolean sharesFewCores = !pinnedToCpus && cores <= FEW_CORES;
        if (!pinnedToCpus) {
            flags.add("-XX:ActiveProcessorCount=" + cores);
        }
        if (sharesFewCores) {
            flags.add(OPTIMIZE_LATER);
        }
        if (more.isEmpty() && Files.exists(CLASS_ARCHIVE)) {
            flags.add("-XX:SharedArchiveFile=" + CLASS_ARCHIVE);
        }
        String extra = System.getenv().getOrDefault("MUSTER_JAVA_OPTS", "").strip();
        if (!extra.isEmpty()) {
            flags.addAll(List.of(extra.split("\\s+")));
        }
        flags.addAll(more);
        flags.addAll(0, AotCache.flagsBeside(flags, sharesFewCores));
        return flags;
    }
}
