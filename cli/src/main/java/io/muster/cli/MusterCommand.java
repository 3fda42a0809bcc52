package io.muster.cli;

import io.muster.cli.admin.CordonCommand;
import io.muster.cli.admin.DrainCommand;
import io.muster.cli.admin.InitCommand;
import io.muster.cli.admin.NodeCommand;
import io.muster.cli.admin.ReplicasCommand;
import io.muster.cli.admin.SafeToStopCommand;
import io.muster.cli.admin.SecureCommand;
import io.muster.cli.admin.StatusCommand;
import io.muster.cli.admin.TrustDiskCommand;
import io.muster.cli.admin.UpgradeCommand;
import io.muster.cli.admin.WhereCommand;
import io.muster.cli.backup.BackupCommand;
import io.muster.cli.backup.RestoreCommand;
import io.muster.cli.backup.SalvageCommand;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Durations;
import io.muster.cli.common.StandardText;
import io.muster.cli.data.BarriersCommand;
import io.muster.cli.data.CallCommand;
import io.muster.cli.data.DeployCommand;
import io.muster.cli.data.ExplainCommand;
import io.muster.cli.data.NamespaceCommand;
import io.muster.cli.data.ObjectsCommand;
import io.muster.cli.data.RunsCommand;
import io.muster.cli.data.TasksCommand;
import io.muster.cli.data.TypesCommand;
import io.muster.cli.data.UsageCommand;
import io.muster.cli.forest.DemoCommand;
import io.muster.cli.forest.ForestCommand;
import io.muster.cli.local.LocalCommand;
import io.muster.client.MusterException;
import io.muster.protocol.Secrets;
import io.muster.server.net.Address;
import io.muster.server.net.StartFailure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code muster} command. Each subcommand is a class of its own, listed here. */
@Command(
        name = "muster",
        description = "A replicated store of live objects whose calls run exactly once.",
        mixinStandardHelpOptions = true,
        versionProvider = MusterCommand.Version.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        sortSynopsis = false,
        usageHelpAutoWidth = true,
        exitCodeListHeading = "%nExit status:%n",
        exitCodeList = {
            "0:done",
            "1:refused, or a check failed",
            "2:wrong usage",
            "3:no answer in time, so the outcome is unknown"
        })
public final class MusterCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ForestCommand.class,
            LocalCommand.class,
            CallCommand.class,
            TasksCommand.class,
            NamespaceCommand.class,
            DeployCommand.class,
            TypesCommand.class,
            StatusCommand.class,
            WhereCommand.class,
            UsageCommand.class,
            ObjectsCommand.class,
            BarriersCommand.class,
            RunsCommand.class,
            ExplainCommand.class,
            SecureCommand.class,
            InitCommand.class,
            NodeCommand.class,
            SafeToStopCommand.class,
            CordonCommand.class,
            DrainCommand.class,
            ReplicasCommand.class,
            TrustDiskCommand.class,
            UpgradeCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            SalvageCommand.class);

    private MusterCommand() {}

    public static void main(String[] arguments) {
        run(List.of(), arguments);
    }

    /** Runs one of the product's subcommands or of {@code others}, and exits with its status. */
    public static void run(List<Class<?>> others, String[] arguments) {
        // The JVM would go on for 30 s with the address that a pod had before it was replaced.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        StandardText.writeUtf8();
        System.exit(statusOf(others, arguments));
    }

    private static int statusOf(List<Class<?>> others, String[] arguments) {
        Optional<String> garbled =
                Arrays.stream(arguments).filter(StandardText::isGarbled).findFirst();
        if (garbled.isPresent()) {
            System.err.println("muster: the argument '" + garbled.get() + "' could not be read as UTF-8");
            return CommandFailure.WRONG_USAGE;
        }
        int status =
                commandLine(arguments.length == 0 ? "" : arguments[0], others).execute(arguments);
        if (status == 0 && System.out.checkError()) {
            System.err.println("muster: the command was carried out, but its output could not be written");
            return CommandFailure.NO_ANSWER;
        }
        return status;
    }

    /** Beside arguments, a request for help may have been meant as one more, and the script must not take it for done. */
    private static int execute(ParseResult parsed) {
        int status = new CommandLine.RunLast().execute(parsed);
        ParseResult command = parsed.asCommandLineList().getLast().getParseResult();
        boolean onlyAsked = command.isUsageHelpRequested() || command.isVersionHelpRequested();
        boolean hasData = !command.unmatched().isEmpty()
                || command.matchedPositionals().stream()
                        .anyMatch(word -> !word.type().isEnum());
        if (onlyAsked && hasData) {
            System.err.println("muster: nothing was done, as help or the version was asked for");
            return CommandFailure.WRONG_USAGE;
        }
        return status;
    }

    /** Reading every subcommand's options would take longer than most commands do, so a known name spares the rest. */
    static CommandLine commandLine(String firstWord, List<Class<?>> others) {
        CommandLine muster = new CommandLine(new MusterCommand());
        List<Class<?>> all = new ArrayList<>(SUBCOMMANDS);
        all.addAll(others);
        List<Class<?>> named =
                all.stream().filter(type -> nameOf(type).equals(firstWord)).toList();
        all.add(CommandLine.HelpCommand.class);
        (named.isEmpty() ? all : named).forEach(type -> muster.addSubcommand(new CommandLine(type)));
        CommandLine call = muster.getSubcommands().get(nameOf(CallCommand.class));
        if (call != null) {
            CallCommand.takeWordsWithADash(call.getCommandSpec());
        }
        return muster.setExpandAtFiles(false)
                .setPosixClusteredShortOptionsAllowed(false)
                .setExecutionStrategy(MusterCommand::execute)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Durations::parse)
                .registerConverter(Address.class, MusterCommand::address)
                .setParameterExceptionHandler(MusterCommand::explainUsage)
                .setExecutionExceptionHandler(MusterCommand::explain);
    }

    private static String nameOf(Class<?> subcommand) {
        return Objects.requireNonNull(subcommand.getAnnotation(Command.class)).name();
    }

    private static Address address(String text) {
        try {
            return Address.parse(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    /** A page of help would push the mistake off the screen. It is shown only when there is nothing else to say. */
    private static int explainUsage(ParameterException mistake, String[] arguments) {
        CommandLine command = mistake.getCommandLine();
        PrintWriter err = command.getErr();
        err.println(Secrets.hiddenIn("muster: " + mistake.getMessage()));
        if (!(mistake instanceof UnmatchedArgumentException)
                && !command.getSubcommands().isEmpty()) {
            command.usage(err);
        } else {
            UnmatchedArgumentException.printSuggestions(mistake, err);
            err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
        }
        return CommandFailure.WRONG_USAGE;
    }

    /** Expected failures get one line. Anything else is a bug, and keeps its stack trace. */
    private static int explain(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        if (failure instanceof CompletionException && failure.getCause() instanceof Exception cause) {
            return explain(cause, command, parsed);
        }
        CommandFailure explained = switch (failure) {
            case CommandFailure own -> own;
            case MusterException call -> CommandFailure.of(call);
            case StartFailure start -> CommandFailure.refused(String.valueOf(start.getMessage()));
            case GeneralSecurityException bad -> CommandFailure.refused(String.valueOf(bad.getMessage()));
            case IOException io -> CommandFailure.of(io);
            case UncheckedIOException io -> CommandFailure.of(Objects.requireNonNull(io.getCause()));
            default -> throw failure;
        };
        command.getErr().println(Secrets.hiddenIn("muster: " + explained.getMessage()));
        for (Throwable onClosing : failure.getSuppressed()) {
            command.getErr().println("muster: " + onClosing.getMessage());
        }
        return explained.exitStatus();
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"muster " + MusterCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
