package io.muster.integration;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.client.SharedQueue;
import io.muster.protocol.Status;
import java.util.List;

/**
 * Named workers that stop halfway. It runs with the client of release 0.6.0, which let them hold leases. Each has a namespace,
 * whose queue begins with x, y and z.
 */
final class HalfDoneWorkers {
    static final byte[] STATE = {1};

    private HalfDoneWorkers() {}

    public static void main(String[] arguments) throws InterruptedException {
        String cluster = arguments[0];

        Muster taker = begin(cluster, "took");
        taker.queue("jobs").take();
        taker.step("job").queue("jobs").take();
        taker.checkpoint(STATE);
        count(taker);

        Muster confirmer = begin(cluster, "confirmed");
        confirm(confirmer);
        count(confirmer);

        Muster stepper = begin(cluster, "confirmed-in-step");
        confirm(stepper.step("job"));
        stepper.checkpoint(STATE);
        count(stepper);

        Muster releaser = begin(cluster, "released");
        release(releaser);
        count(releaser);

        Muster retrier = begin(cluster, "released-in-step");
        release(retrier.step("job"));
        confirm(retrier.step("job"));

        passARelease(cluster);

        begin(cluster, "held").queue("jobs").receive();
        Runtime.getRuntime().halt(0);
    }

    /** Its checkpoint finds no room to record the release, so the step's own name stays free while another has its item. */
    private static void passARelease(String cluster) throws InterruptedException {
        Muster worker = begin(cluster, "passed");
        Muster driver = Muster.builder().addresses(cluster).namespace("passed").connect();
        Namespace run = driver.namespaces().find("passed").orElseThrow();
        release(worker.step("job"));

        driver.value("ballast").set("x".repeat(2 << 20));
        driver.namespaces().setQuota(run, 1 << 20);
        awaitRoom(driver, false);
        worker.checkpoint(STATE);
        driver.value("ballast").delete();
        awaitRoom(driver, true);

        confirm(worker.step("job"));
    }

    private static void awaitRoom(Muster driver, boolean isWanted) throws InterruptedException {
        for (int probe = 0; hasRoom(driver, "probe-" + isWanted + probe) != isWanted; probe++) {
            Thread.sleep(100);
        }
    }

    private static boolean hasRoom(Muster driver, String probe) {
        try {
            driver.value(probe).set(1);
            return true;
        } catch (MusterException e) {
            if (e.status() != Status.FULL) {
                throw e;
            }
            return false;
        }
    }

    private static Muster begin(String cluster, String story) {
        Muster.Builder builder = Muster.builder().addresses(cluster);
        try (Muster operator = builder.connect()) {
            operator.namespaces().create(story);
        }
        try (Muster driver = builder.namespace(story).connect()) {
            List.of("x", "y", "z").forEach(driver.queue("jobs")::put);
        }
        Muster worker = builder.clientName("ada").connect();
        worker.resume();
        return worker;
    }

    private static void confirm(Muster worker) {
        SharedQueue jobs = worker.queue("jobs");
        jobs.confirm(jobs.receive().lease());
    }

    private static void release(Muster worker) {
        SharedQueue jobs = worker.queue("jobs");
        jobs.release(jobs.receive().lease());
    }

    static long count(Muster worker) {
        return worker.counter("done").incrementAndGet();
    }
}
