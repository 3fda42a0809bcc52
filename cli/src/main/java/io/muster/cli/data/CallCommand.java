package io.muster.cli.data;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Json;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.client.OutcomeUnknownException;
import io.muster.objects.BuiltInTypes;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Limits;
import io.muster.server.text.ValueText;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "call",
        description = "Calls a method of an object, exactly once, and prints the result.",
        footerHeading = "%nTypes and their methods (every type also has delete):%n",
        footer = {
            "  counter    get, set, add, get-and-add, compare-and-set, claim",
            "  map        get, put, put-if-absent, set, remove, compare-and-set, size, all,",
            "             get-all, page, keys, merge, merge-all, merge-and-get",
            "  latch      init, count-down, count, await",
            "  barrier    await, arrive, await-round, status, abort",
            "  value      get, set, compare-and-set, await",
            "  queue      put, take, poll, peek, size, receive, confirm, renew, release,",
            "             put-all, take-many, poll-many, receive-many",
            "  semaphore  init, acquire, release, renew, available",
            "  allreduce  reduce, contribute, allgather, broadcast, total, keep-from,",
            "             status, abort",
            "  tasks      await, status, abort",
            "",
            "Examples:",
            "  muster call counter trees add 1",
            "  muster call map stats merge root 1,2,3",
            "  muster call map stats merge-all '{\"left\": [1,2], \"right\": [3,4]}'",
            "  muster call semaphore gpus acquire 1 TTL_MILLIS",
            "  muster call barrier step await --parties 3",
            "  muster call allreduce gradient reduce --parties 3 PARTY ROUND sum 0.5,1.5",
            "  muster call allreduce step allgather --parties 3 PARTY ROUND VALUE",
            "  muster call allreduce step broadcast --parties 3 PARTY ROUND ROOT [VALUE]"
        })
public final class CallCommand implements Callable<Integer> {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

    @Parameters(index = "0", paramLabel = "TYPE", description = "The object's type.")
    private String type = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "The object's name.")
    private String name = "";

    @Parameters(index = "2", paramLabel = "METHOD", description = "The method to call.")
    private String method = "";

    @Parameters(
            index = "3..*",
            paramLabel = "ARG",
            description = "7, 0.5, a vector 1,2,3, an array to merge float32:2x2:1,2,3,4, "
                    + "sparse:LENGTH:INDEX=VALUE,..., base64:BYTES, JSON, or else text.")
    private List<String> words = List.of();

    @Option(names = "--file", paramLabel = "FILE", description = "Adds this file's bytes as the last argument.")
    private @Nullable Path file;

    @Option(
            names = "--parties",
            paramLabel = "N",
            description = "For a barrier or an allreduce: the number of parties.")
    private @Nullable Long parties;

    @Option(names = "--namespace", paramLabel = "NS", description = "A namespace's name or token.")
    private @Nullable String namespace;

    @ArgGroup(exclusive = false)
    private @Nullable Identity identity;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            description = "Gives up on an answer after this long; the call may still happen. "
                    + "Default: 5s, and none for a wait.")
    private @Nullable Duration timeout;

    @Option(
            names = "--wait-limit",
            paramLabel = "TIME",
            description = "Has the cluster withdraw a wait after this long.")
    private @Nullable Duration waitLimit;

    @Option(names = "--json", description = "Prints {\"result\": ...}.")
    private boolean json;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();

    static final class Identity {
        @Option(names = "--client", paramLabel = "NAME", required = true, description = "Calls as this named client.")
        private String client = "";

        @Option(
                names = "--seq",
                paramLabel = "N",
                required = true,
                description = "The call's number, from 1. The same call again returns the first result.")
        private long sequence;
    }

    /** Keeps {@code -1,2} and {@code -hQ3} from being taken for options. It must follow the inheritance of those. */
    public static void takeWordsWithADash(CommandSpec spec) {
        spec.parser().unmatchedOptionsArePositionalParams(true);
        for (String longName : List.of("--help", "--version")) {
            OptionSpec option = spec.findOption(longName);
            spec.remove(option);
            spec.addOption(OptionSpec.builder(longName)
                    .usageHelp(option.usageHelp())
                    .versionHelp(option.versionHelp())
                    .description(option.description())
                    .build());
        }
    }

    @Override
    public Integer call() throws IOException {
        try {
            callWith(arguments());
            return 0;
        } catch (OutcomeUnknownException e) {
            reportItems(e);
            throw e;
        } catch (IllegalArgumentException e) {
            throw CommandFailure.wrongUsage(String.valueOf(e.getMessage()));
        } finally {
            ended.complete(null);
        }
    }

    private void print(@Nullable Object result, Muster client) {
        String text = json
                ? Json.line(Collections.singletonMap("result", ValueText.toJson(result)))
                : ValueText.formatResult(type, method, result);
        System.out.println(text);
        if (!System.out.checkError()) {
            return;
        }
        if (identity == null && Handout.of(type, method).giveBack(client, type, name, result)) {
            throw CommandFailure.refused("the result could not be written, so it was given back to the " + type);
        }
        System.err.println("muster: the result was " + text); // It may be the only copy.
    }

    private static void reportItems(OutcomeUnknownException failure) {
        failure.items()
                .forEach(item ->
                        System.err.println("muster: this item may have left the queue: " + ValueText.format(item)));
    }

    /** Closing releases a lease that waits. If its result comes first, that is still printed. */
    private void closeOnInterrupt(Muster client) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                client.close();
            } catch (OutcomeUnknownException e) {
                reportItems(e);
            }
            ended.completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
        }));
    }

    /** Whoever only looks means the namespace that has the name now. Any other caller may be an old run's straggler. */
    private static String tokenOf(String nameOrToken, Muster.Builder builder) {
        if (nameOrToken.contains("/")) {
            return nameOrToken;
        }
        try (Muster finder = builder.build()) {
            return finder.namespaces().find(nameOrToken).map(Namespace::token).orElse(nameOrToken);
        }
    }

    private void callWith(@Nullable Object[] arguments) {
        Muster.Builder builder = cluster.client().deadline(Objects.requireNonNullElse(timeout, DEFAULT_TIMEOUT));
        if (namespace != null) {
            builder.namespace(
                    identity == null && onlyReads() && !BuiltInMethods.isWait(type, method)
                            ? tokenOf(namespace, builder)
                            : namespace);
        }
        if (identity != null) {
            builder.clientName(identity.client);
        }
        boolean endless = timeout == null && mayWait(builder);
        try (Muster client = endless ? builder.connect() : builder.build()) {
            closeOnInterrupt(client);
            Muster view = identity == null ? client : client.withSequence(identity.sequence);
            view = waitLimit == null ? view : view.withWaitLimit(waitLimit);
            view = timeout == null ? view : view.withDeadline(timeout);
            if (endless) {
                print(view.await(type, name, method, arguments), client);
            } else if (identity == null && onlyReads()) {
                print(view.read(type, name, method, arguments), client);
            } else {
                print(view.call(type, name, method, arguments), client);
            }
        }
    }

    private boolean mayWait(Muster.Builder builder) {
        if (!BuiltInMethods.isDeployed(type) || method.equals("delete")) {
            return BuiltInMethods.isWait(type, method);
        }
        try (Muster asker = builder.build()) {
            return Objects.equals(asker.read(type, name, BuiltInMethods.WAITS_QUESTION, method), true);
        }
    }

    private boolean onlyReads() {
        return BuiltInTypes.onlyReads(type, method);
    }

    private @Nullable Object[] arguments() throws IOException {
        List<@Nullable Object> arguments = new ArrayList<>();
        if (parties != null) {
            arguments.add(parties);
        }
        for (String word : words) {
            if (word.startsWith("--")) {
                throw CommandFailure.wrongUsage("unknown option " + word + " (as text, write it '\"" + word + "\"')");
            }
            arguments.add(ValueText.parseArgument(type, method, arguments.size(), word));
        }
        if (file != null) {
            try (InputStream in = Files.newInputStream(file)) {
                byte[] bytes = in.readNBytes(Limits.MAX_PAYLOAD_BYTES);
                if (in.read() >= 0) {
                    throw CommandFailure.refused(file + " is over the limit of " + Limits.MAX_PAYLOAD_BYTES + " bytes");
                }
                arguments.add(bytes);
            }
        }
        CommandFailure.requireUsage(
                identity == null || !LeaseCalls.isForHolders(type, method),
                LeaseCalls.NO_NAMED_HOLDER + ": leave out --client and --seq, or use take or poll for an item");
        if (Handout.of(type, method) == Handout.LEASE) {
            giveTerm(arguments);
        }
        return arguments.toArray();
    }

    /** A lease without a term would be released as this command ends. */
    private void giveTerm(List<@Nullable Object> arguments) {
        int place = method.equals("receive") ? 0 : 1;
        if (arguments.size() == place + 1 && arguments.getLast() == null) {
            arguments.removeLast();
        }
        if (arguments.size() == place) {
            arguments.add(LeaseCalls.TERM_MILLIS);
            System.err.println(
                    "muster: the lease will last ten seconds unless it is renewed; add TTL_MILLIS for another term");
        }
    }
}
