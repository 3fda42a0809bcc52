package io.muster.cli;

import io.muster.cli.backup.BackupCommand;
import io.muster.cli.backup.RestoreCommand;
import io.muster.cli.faults.FaultsCommand;
import io.muster.cli.forest.DemoCommand;
import io.muster.cli.forest.ForestCommand;
import io.muster.cli.local.LocalCommand;
import io.muster.client.MusterException;
import io.muster.server.StartFailure;
import io.muster.server.net.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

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
        },
        subcommands = {
            DemoCommand.class,
            ForestCommand.class,
            LocalCommand.class,
            CallCommand.class,
            NamespaceCommand.class,
            DeployCommand.class,
            TypesCommand.class,
            BenchCommand.class,
            StatusCommand.class,
            WhereCommand.class,
            ObjectsCommand.class,
            BarriersCommand.class,
            SecureCommand.class,
            InitCommand.class,
            NodeCommand.class,
            SafeToStopCommand.class,
            DrainCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ForceRecoveryCommand.class,
            SimulateCommand.class,
            FaultsCommand.class,
            CommandLine.HelpCommand.class,
        })
public final class MusterCommand {
    private MusterCommand() {}

    public static void main(String[] arguments) {
        System.exit(commandLine().execute(arguments));
    }

    static CommandLine commandLine() {
        return new CommandLine(new MusterCommand())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Durations::parse)
                .registerConverter(Address.class, MusterCommand::address)
                .setExecutionExceptionHandler(MusterCommand::explain);
    }

    private static Address address(String text) {
        try {
            return Address.parse(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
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
            case IOException io -> CommandFailure.refused(io.toString());
            case UncheckedIOException io -> CommandFailure.refused(String.valueOf(io.getCause()));
            default -> throw failure;
        };
        command.getErr().println("muster: " + explained.getMessage());
        return explained.exitStatus();
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"muster " + MusterCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
