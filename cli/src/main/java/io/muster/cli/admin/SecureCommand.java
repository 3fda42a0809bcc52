package io.muster.cli.admin;

import io.muster.cli.common.CommandFailure;
import io.muster.server.security.CredentialsFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "secure", description = "Makes the certificates and tokens that secure one cluster.")
public final class SecureCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "Gets a folder each for nodes, workers, operators and the authority.")
    private Path directory = Path.of("");

    @Option(
            names = "--hosts",
            paramLabel = "HOST",
            split = ",",
            description = "More names or IP addresses for the nodes' certificate, such as *.muster.example.com, "
                    + "for browsers and Redis clients. Muster's own clients need none.")
    private List<String> hosts = List.of();

    @Option(
            names = "--valid-for",
            paramLabel = "TIME",
            description = "The life of the nodes' certificate. Default, and the most: 3650d.")
    private Duration life = CredentialsFolder.USUAL_LIFE;

    @Option(names = "--renew", description = "Replaces only the nodes' certificate and key, in an existing DIR.")
    private boolean renew;

    @Option(
            names = "--tenant",
            paramLabel = "PREFIX",
            description = "Adds a token to an existing DIR, which reaches only the namespaces whose names begin so.")
    private @Nullable String tenant;

    @Option(
            names = "--quota",
            paramLabel = "SIZE",
            description = "What that tenant's namespaces may hold together, such as 8GiB. Default: no limit.")
    private @Nullable String quota;

    @Option(names = "--monitor", description = "Adds a token to an existing DIR, which only looks at the cluster.")
    private boolean monitor;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        if (life.toSeconds() < 1 || life.compareTo(CredentialsFolder.USUAL_LIFE) > 0) {
            throw CommandFailure.wrongUsage("--valid-for must be from 1s to 3650d");
        }
        CredentialsFolder folder = new CredentialsFolder(directory);
        CommandFailure.requireUsage(quota == null || tenant != null, "--quota needs --tenant");
        if (monitor || tenant != null) {
            return addLimitedToken(folder);
        }
        if (folder.exists() != renew) {
            throw CommandFailure.refused(
                    renew
                            ? directory + " holds no credentials to renew"
                            : directory + " already holds credentials: give --renew for a new node certificate");
        }
        try {
            if (renew) {
                folder.renew(hosts, life);
                System.out.printf(
                        "Copy node.pem and node.key from %s to every node, which takes them up as it runs.%n"
                                + "Leave the other files: a node's tokens may be newer than those here.%n",
                        folder.node());
            } else {
                folder.create(hosts, life);
                System.out.print("""
                        Copy to every node:  %s  (muster node --node-credentials FOLDER)
                        Give to workers:     %s  (MUSTER_CREDENTIALS=FOLDER)
                        Give to operators:   %s  (MUSTER_CREDENTIALS=FOLDER)
                        Keep to yourself:    %s  (needed only for --renew)
                        """.formatted(folder.node(), folder.worker(), folder.operator(), folder.authority()));
            }
            return 0;
        } catch (IllegalArgumentException e) {
            throw CommandFailure.wrongUsage(String.valueOf(e.getMessage()));
        }
    }

    private int addLimitedToken(CredentialsFolder folder) throws IOException {
        CommandFailure.requireUsage(
                !renew && hosts.isEmpty() && monitor != (tenant != null),
                "give --tenant or --monitor by itself, without --renew and --hosts");
        if (!folder.exists()) {
            throw CommandFailure.refused(
                    directory + " holds no credentials: run `muster secure " + directory + "` first");
        }
        try {
            Path holder = tenant == null ? folder.addMonitor() : folder.addTenant(tenant, quota);
            System.out.print("""
                    Copy to every node:  %s  (it is taken up as the node runs)
                    Give to its holder:  %s  (MUSTER_CREDENTIALS=FOLDER)
                    """.formatted(folder.limitedTokens(), holder));
            return 0;
        } catch (GeneralSecurityException e) {
            throw CommandFailure.refused("nothing was added: " + e.getMessage());
        }
    }
}
