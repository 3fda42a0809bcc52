package io.muster.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Settings under trial. Each line of the file holds for five seconds of the wall clock, so that all nodes alternate together. */
public final class Trial {
    public static volatile long replicationGapNanos;
    public static volatile long gapNanosPerLink = 50_000;
    public static volatile boolean junctions;
    public static volatile long leastGapNanos;
    public static volatile int batchesInFlight = 2;

    static {
        String file = System.getProperty("muster.trial.settings");
        if (file != null) {
            Thread.ofPlatform().daemon().start(() -> follow(Path.of(file)));
        }
    }

    private Trial() {}

    private static void follow(Path file) {
        try {
            while (true) {
                List<String> lines = Files.readAllLines(file);
                String[] fields = lines.get((int) (System.currentTimeMillis() / 5000 % lines.size())).split(",");
                replicationGapNanos = Long.parseLong(fields[0]) * 1000;
                gapNanosPerLink = Long.parseLong(fields[1]) * 1000;
                junctions = fields[2].equals("1");
                leastGapNanos = fields.length > 4 ? Long.parseLong(fields[4]) * 1000 : 0;
                batchesInFlight = fields.length > 3 ? Integer.parseInt(fields[3]) : 2;
                Thread.sleep(5000 - System.currentTimeMillis() % 5000);
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
