package io.muster.cli.admin;

import io.muster.cli.common.CommandFailure;
import io.muster.server.Founding;
import io.muster.server.NodeLocation;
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
            "Creates a cluster. Run it on each founding node, with the same name and members, then start the nodes.",
            "They draw the cluster's id when all have started, so a cluster that is created again is another cluster."
        })
public final class InitCommand implements Callable<Integer> {
    @Option(names = "--data", paramLabel = "DIR", required = true, description = "This node's blank data folder.")
    private Path data = Path.of("");

    @Option(
            names = "--cluster-id",
            paramLabel = "NAME",
            required = true,
            description = "The cluster's name, which is the first part of its id.")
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
            Founding founding = founding(clusterId, members);
            int id = founding.write(data, Address.parse(address));
            System.out.println(data + " is node " + id + " of cluster " + clusterId + ". Start it with:");
            System.out.println("  muster node --data " + data + " --listen " + address);
            return 0;
        } catch (IllegalArgumentException e) {
            throw CommandFailure.wrongUsage(String.valueOf(e.getMessage()));
        }
    }

    static Founding founding(String name, List<String> members) {
        return new Founding(name, members.stream().map(InitCommand::founder).toList());
    }

    private static NodeLocation founder(String text) {
        String[] parts = text.split("@", 2);
        return NodeLocation.of(Address.parse(parts[0]), parts.length == 2 ? parts[1] : null);
    }
}
