package io.muster.cli;

import io.muster.server.monitor.Inspector;
import io.muster.server.monitor.Inspector.WaitingBarrier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "barriers", description = "Shows each barrier at which somebody waits, and who is missing.")
final class BarriersCommand implements Runnable {
    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    @Mixin
    private final InspectionOptions options = new InspectionOptions();

    @Override
    public void run() {
        List<WaitingBarrier> barriers;
        try (Inspector inspector = options.inspector()) {
            barriers = inspector.waitingBarriers(Integer.MAX_VALUE);
        }
        if (json) {
            System.out.println(Json.line(Map.of("barriers", barriers)));
        } else if (barriers.isEmpty()) {
            System.out.println("Nobody is waiting at a barrier.");
        } else {
            barriers.forEach(barrier -> System.out.println(InspectionOptions.columns(sentence(barrier))));
        }
    }

    private static String sentence(WaitingBarrier barrier) {
        List<String> missing = new ArrayList<>();
        barrier.missing().forEach(party -> missing.add(String.valueOf(party)));
        long unnamed = barrier.parties() - barrier.arrived() - missing.size();
        if (unnamed > 0) {
            missing.add(unnamed + " not named");
        }
        return "%s%s: round %d, %d of %d arrived; missing: %s"
                .formatted(
                        barrier.name(),
                        barrier.namespace() == null ? "" : " in " + barrier.namespace(),
                        barrier.round(),
                        barrier.arrived(),
                        barrier.parties(),
                        String.join(", ", missing));
    }
}
