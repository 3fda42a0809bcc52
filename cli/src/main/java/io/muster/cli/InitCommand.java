package io.muster.cli;

import io.muster.server.Founding;
import io.muster.server.Whereabouts;
import io.muster.server.net.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Creates a cluster. Run it once on each founding node, with the same id and members, then start the nodes.",
            "Never run it again for a node that has lost its disk: start that node with --join."
        })
final class InitCommand implements Callable<Integer> {
    @Option(names = "--data", paramLabel = "DIR", required = true, description = "This node's blank data folder.")
    private Path data = Path.of("");

    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            required = true,
            description = "A name that no other cluster has had.")
    private String clusterId = "";

    @Option(
            names = "--members",
            paramLabel = "HOST:PORT[@ZONE]",
            split = ",",
            required = true,
            description = "Every founder, this node included.")
    private List<String> members = List.of();

    @Option(names = "--address", paramLabel = "HOST:PORT", required = true, description = "Which of them this node is.")
    private String address = "";

    @Override
    public Integer call() throws IOException {
        try {
            Founding founding = new Founding(
                    clusterId, members.stream().map(InitCommand::founder).toList());
            int id = founding.write(data, Address.parse(address));
            System.out.println(data + " is node " + id + " of cluster " + clusterId + ". Start it with:");
            System.out.println("  muster node --data " + data + " --listen " + address);
            return 0;
        } catch (IllegalArgumentException e) {
            throw CommandFailure.wrongUsage(String.valueOf(e.getMessage()));
        }
    }

    private static Whereabouts founder(String text) {
        String[] parts = text.split("@", 2);
        return Whereabouts.of(Address.parse(parts[0]), parts.length == 2 ? parts[1] : null);
    }
}
