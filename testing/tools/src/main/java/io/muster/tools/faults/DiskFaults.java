package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.OPERATIONS;

import io.muster.faults.load.Paced;
import io.muster.simulation.check.Exchange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;

/** Scripts in which a node comes back with less than it had, or has no room for more. */
final class DiskFaults {
    private static final Duration REFUSING = Duration.ofSeconds(3);

    private DiskFaults() {}

    /** First plainly, then with a kill in the middle of refilling, then where it matters most. */
    static void wiped(Trial trial) throws IOException, InterruptedException {
        trial.underProbes();
        trial.underMixedLoad();
        NodeMachine victim = trial.hotPrimary();
        victim.kill();
        victim.disk().wipe();
        victim.start();
        trial.awaitHealthy();
        victim.kill();
        victim.disk().wipe();
        for (int i = 0; i < trial.size.repeats(); i++) {
            victim.start();
            Thread.sleep(trial.dice.spread(100, 3000));
            victim.kill();
        }
        victim.start();
        trial.awaitHealthy();
        loseOneOfTwoCopies(trial, victim, NodeDisk::wipe);
    }

    /** A node starts on an old copy of its folder, with the mark there to give the old copy away and then without. */
    static void rolledBack(Trial trial) throws IOException, InterruptedException {
        trial.underProbes();
        trial.underMixedLoad();
        for (boolean rebooted : List.of(false, true)) {
            NodeMachine victim = trial.hotPrimary();
            victim.kill();
            victim.disk().backUp();
            victim.start();
            trial.awaitHealthy();
            loseOneOfTwoCopies(trial, victim, disk -> {
                disk.restoreBackup();
                if (rebooted) {
                    disk.clearMark();
                }
            });
        }
    }

    /** Damage to the log, and then to every snapshot. */
    static void damaged(Trial trial) throws IOException, InterruptedException {
        trial.underProbes();
        trial.underMixedLoad();
        NodeMachine victim = trial.hotPrimary();
        loseOneOfTwoCopies(trial, victim, disk -> disk.flipBits("log-"));
        loseOneOfTwoCopies(trial, victim, NodeDisk::cutNewestLogShort);
        trial.finishLoads();
        Overload.addData(trial);
        trial.await(Trial.PROGRESS, "a quiet node saves snapshots", () -> hasSnapshots(victim));
        trial.underProbes();
        victim.kill();
        victim.disk().flipBits("snapshot-");
        victim.start();
        trial.awaitHealthy();
        trial.rig.othersThan(victim).getFirst().kill();
        trial.awaitService("with a repaired node in place of a dead one");
        trial.rig.othersThan(victim).getFirst().start();
    }

    /** Damage at each kind of place. Some of this damage loses nothing, so it is the record that judges what is served. */
    static void damagedFiles(Trial trial) throws IOException, InterruptedException {
        NodeMachine victim = trial.hotPrimary();
        Overload.addData(trial);
        trial.await(Trial.PROGRESS, "a quiet node saves snapshots", () -> hasSnapshots(victim));
        trial.underProbes();
        trial.underMixedLoad();
        List<IOConsumer<NodeDisk>> harms = new ArrayList<>(List.of(
                disk -> disk.flipBitsAt("log-", NodeDisk.SALT_AT),
                disk -> disk.flipBitsAt("log-", NodeDisk.FIRST_PAYLOAD_AT),
                NodeDisk::flipBitInLastBatch,
                disk -> disk.deleteAll("log-"),
                disk -> disk.flipBitsAt("snapshot-", NodeDisk.SALT_AT),
                disk -> disk.flipBitsAt("snapshot-", NodeDisk.FIRST_PAYLOAD_AT),
                disk -> disk.deleteAll("snapshot-"),
                disk -> disk.flipBitsAt("identity", NodeDisk.FIRST_PAYLOAD_AT),
                disk -> {
                    disk.flipBitsAt("identity", NodeDisk.FIRST_PAYLOAD_AT);
                    disk.flipBitsAt("log-", NodeDisk.FIRST_PAYLOAD_AT);
                }));
        Collections.shuffle(harms, trial.dice);
        for (IOConsumer<NodeDisk> harm : harms) {
            NodeMachine witness = harmOneOfTwoCopies(
                    trial, victim, trial.dice.nextBoolean() ? harm : harm.andThen(NodeDisk::clearMark));
            trial.linger(1500);
            witness.start();
            trial.awaitHealthy();
        }
    }

    /** A node that cannot write may exit. It must do no harm, and come back once there is room. */
    static void full(Trial trial) throws IOException, InterruptedException {
        trial.underProbes();
        trial.underMixedLoad();
        NodeMachine victim = trial.hotPrimary();
        expectNoFailureSince(trial, 0);
        victim.mayExit();
        victim.disk().addBallast();
        trial.linger(3000);
        trial.awaitService("while a node's disk is full");
        trial.figure("nodes that exited", victim.process().isRunning() ? 0 : 1);
        victim.kill();
        victim.disk().dropBallast();
        victim.start();
        trial.awaitHealthy();
        trial.linger(2000);
        long roomy = trial.recorder.now();
        trial.linger(1000);
        expectNoFailureSince(trial, roomy);
    }

    /** The survivor has everything, so the salvaged cluster must carry on the record with nothing lost. */
    static void twoWiped(Trial trial) throws IOException, InterruptedException {
        trial.underMixedLoad();
        trial.finishLoads();
        trial.linger(1000);
        trial.awaitHealthy();
        NodeMachine survivor = trial.dice.pick(trial.rig.machines());
        List<NodeMachine> wiped = trial.rig.othersThan(survivor);
        for (NodeMachine machine : trial.rig.machines()) {
            machine.kill();
        }
        for (NodeMachine machine : wiped) {
            machine.disk().wipe();
        }
        trial.rig.start(wiped);
        expectRefusal(trial, "two wiped nodes serve nothing by themselves");
        survivor.start();
        trial.awaitView(
                OPERATIONS,
                "wiped nodes take their seats again",
                view -> view.statuses().size() == trial.rig.machines().size());
        expectRefusal(trial, "two wiped nodes do not vouch for each other");
        String status = trial.rig.operate("status").output();
        trial.expect(
                OPERATIONS,
                "`status` names the stuck groups, the wiped nodes and the way out",
                status.contains("Stuck: group")
                        && status.contains("muster salvage")
                        && status.lines()
                                .anyMatch(
                                        line -> wiped.stream().allMatch(machine -> line.contains(machine.address()))));
        salvageIntoNewCluster(trial);
        trial.findNamespaceAgain();
        trial.awaitService("after a salvage");
    }

    private static void salvageIntoNewCluster(Trial trial) throws IOException {
        String file = trial.rig.folder().resolve("salvaged").toString();
        List<String> arguments = new ArrayList<>(List.of("salvage", file));
        for (NodeMachine machine : trial.rig.machines()) {
            machine.stop();
            arguments.add(machine.process().data().toString());
        }
        Processes.Outcome salvage = trial.rig.outcomeOf(Processes.start(Processes.muster(List.of(), arguments)));
        trial.expect(
                OPERATIONS,
                "`salvage` succeeds, and says that calls may be missing",
                salvage.status() == 0 && salvage.output().contains("May be missing"));
        trial.rig.foundAnew();
        trial.awaitHealthy();
        trial.expect(
                OPERATIONS,
                "`restore` takes the salvaged file",
                trial.rig.operate("restore", file).status() == 0);
    }

    /**
     * Calls are acknowledged by two nodes while the third is down. Then one of the two dies and the other is harmed, so
     * the majority that comes up has never seen those calls, and must not serve until the dead one is back.
     */
    private static void loseOneOfTwoCopies(Trial trial, NodeMachine victim, IOConsumer<NodeDisk> harm)
            throws IOException, InterruptedException {
        NodeMachine witness = harmOneOfTwoCopies(trial, victim, harm);
        expectRefusal(trial, "a majority that lacks acknowledged calls serves nothing");
        trial.expect(
                OPERATIONS,
                "`status` names the node that stuck groups wait for",
                trial.rig
                        .operate("status")
                        .output()
                        .lines()
                        .anyMatch(line -> line.contains("Start") && line.contains(witness.address())));
        witness.start();
        trial.awaitHealthy();
    }

    /** Returns the node that has the other copy, and is down. */
    private static NodeMachine harmOneOfTwoCopies(Trial trial, NodeMachine victim, IOConsumer<NodeDisk> harm)
            throws IOException, InterruptedException {
        NodeMachine behind = trial.rig.othersThan(victim).getFirst();
        NodeMachine witness = trial.rig.othersThan(victim).getLast();
        behind.kill();
        trial.awaitService("with a node dead");
        trial.linger(500);
        witness.kill();
        victim.kill();
        harm.accept(victim.disk());
        trial.rig.start(List.of(victim, behind));
        return witness;
    }

    private static void expectRefusal(Trial trial, String check) {
        List<CompletableFuture<Exchange>> calls = trial.rig.addresses().stream()
                .map(address -> trial.recorder.caller(
                        "hopeful",
                        true,
                        client -> client.addresses(address).pinned().deadline(REFUSING)))
                .flatMap(caller -> Paced.spreadOverTallies().stream()
                        .filter(request -> request.isRead())
                        .map(caller::send))
                .toList();
        trial.note(
                "P1 P5",
                check,
                calls.stream()
                        .map(CompletableFuture::join)
                        .filter(Exchange::isOk)
                        .map(Exchange::toString)
                        .toList());
    }

    private static void expectNoFailureSince(Trial trial, long instant) {
        trial.note(
                Trial.PROGRESS,
                "nothing is refused while every disk has room",
                ScenarioReport.failures(trial.exchangesSince(instant)).stream()
                        .map(Exchange::toString)
                        .toList());
    }

    private static boolean hasSnapshots(NodeMachine machine) {
        return !Uncheck.get(() -> machine.disk().files("snapshot-")).isEmpty();
    }
}
