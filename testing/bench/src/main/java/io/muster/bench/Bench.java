package io.muster.bench;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.Summary;
import io.muster.bench.methods.Methods;
import io.muster.bench.store.ClusterSite;
import io.muster.bench.store.Site;
import io.muster.bench.workload.Run;
import io.muster.bench.workload.Workload;
import io.muster.client.Muster;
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
        try (Run run = new Run(site, options, log)) {
            List<Workload> workloads = Workload.allFor(run);
            for (Workload workload : workloads) {
                workload.prepare();
            }
            run.fleet().meet();
            workloads.forEach(Workload::start);
            run.window().run(options.warmup(), options.seconds());
            for (Workload workload : workloads) {
                workload.finish();
            }
            run.fleet().meet();
            Summary own = new Summary();
            for (Workload workload : workloads) {
                workload.audit(own);
            }
            run.window().meters().forEach(meter -> meter.addTo(own));
            addFindings(run.findings(), own);
            return report(run, workloads, run.fleet().combine(own));
        }
    }

    private static Report report(Run run, List<Workload> workloads, Summary fleet) {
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
