package io.muster.server.monitor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Adds up the nodes' {@link Activity#periods}, and keeps what a node last reported for when it has died or restarted. */
final class TrafficHistory {
    private record Heard(List<long[]> periods, long atNanos) {
        long periodsAgo(long nanos) {
            return NANOSECONDS.toSeconds(nanos - atNanos) / Activity.PERIOD_SECONDS;
        }
    }

    private final Map<Integer, Heard> longestByNode = new HashMap<>();

    /** Newest first. Periods are lined up by their age, which needs no agreement between clocks. */
    List<long[]> sum(Map<Integer, List<long[]>> reported, long nanos) {
        longestByNode.values().removeIf(heard -> heard.periodsAgo(nanos) >= Activity.PERIODS);
        List<long[]> sums = new ArrayList<>();
        reported.forEach((node, periods) -> {
            IntStream.range(0, periods.size()).forEach(age -> add(sums, age, periods.get(age)));
            longestByNode.merge(
                    node, new Heard(periods, nanos), (old, fresh) -> old.periods.size() > periods.size() ? old : fresh);
        });
        longestByNode.forEach((node, heard) -> {
            int ago = (int) heard.periodsAgo(nanos);
            int known = reported.getOrDefault(node, List.of()).size();
            IntStream.range(Math.max(ago, known), Math.min(Activity.PERIODS, ago + heard.periods.size()))
                    .forEach(age -> add(sums, age, heard.periods.get(age - ago)));
        });
        return sums;
    }

    private static void add(List<long[]> sums, int age, long[] period) {
        while (sums.size() <= age) {
            sums.add(new long[period.length]);
        }
        long[] sum = sums.get(age);
        IntStream.range(0, sum.length).forEach(i -> sum[i] += period[i]);
    }
}
