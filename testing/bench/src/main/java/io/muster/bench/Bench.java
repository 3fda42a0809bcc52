package io.muster.bench;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.MeasuredTime;
import io.muster.bench.measure.Report;
import io.muster.bench.measure.Summary;
import io.muster.bench.methods.Methods;
import io.muster.bench.options.BenchOptions;
import io.muster.bench.store.ClusterSite;
import io.muster.bench.store.Site;
import io.muster.bench.workload.BenchRun;
import io.muster.bench.workload.BenchWorkload;
import io.muster.client.Muster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Takes a workload through its steps, in time with the other parts of its fleet. */
public final class Bench {
    private Bench() {}

    /** Runs on a cluster. The first supplier makes a new builder each time, and the log gets progress. */
    public static Report run(
            Supplier<Muster.Builder> clients,
            Supplier<Map<Integer, Long>> logBytesWritten,
            BenchOptions options,
            PrintWriter log)
            throws InterruptedException {
        try (ClusterSite site = new ClusterSite(clients, logBytesWritten, options, log)) {
            return options.kind() == BenchOptions.Kind.METHODS
                    ? Methods.run(site, options, log)
                    : run(site, options, log);
        }
    }

    static Report run(Site site, BenchOptions options, PrintWriter log) throws InterruptedException {
        try (BenchRun run = new BenchRun(site, options, log)) {
            List<BenchWorkload> workloads = BenchWorkload.allFor(run);
            for (BenchWorkload workload : workloads) {
                workload.prepare();
            }
            run.fleet().meet();
            workloads.forEach(BenchWorkload::start);
            if (options.untilEof()) {
                Thread.ofPlatform().daemon().start(() -> endWithInput(run.window()));
            }
            run.window().run(options.warmup(), options.seconds());
            for (BenchWorkload workload : workloads) {
                workload.finish();
            }
            run.fleet().meet();
            Summary own = new Summary();
            for (BenchWorkload workload : workloads) {
                workload.audit(own);
            }
            run.window().meters().forEach(meter -> meter.addTo(own));
            addFindings(run.findings(), own);
            return report(run, workloads, run.fleet().combine(own));
        }
    }

    private static void endWithInput(MeasuredTime window) {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // Input that cannot be read has ended too.
        }
        window.abandon();
    }

    private static Report report(BenchRun run, List<BenchWorkload> workloads, Summary fleet) {
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("workload", run.options().kind().toString());
        figures.put("seed", run.fleet().seed());
        figures.put("parts", run.options().parts());
        run.window().meters().forEach(meter -> meter.report(fleet, figures));
        Findings verdict = new Findings();
        workloads.forEach(workload -> workload.conclude(fleet, verdict, figures));
        addFindings(verdict, fleet);
        figures.put("failed", fleet.sum("failed"));
        figures.put("violations", fleet.sum("violations"));
        return new Report(figures, fleet.notes());
    }

    private static void addFindings(Findings findings, Summary summary) {
        summary.add("failed", findings.failed());
        summary.add("violations", findings.violations());
        summary.notes().addAll(findings.examples());
    }
}
