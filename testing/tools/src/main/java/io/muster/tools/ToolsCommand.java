package io.muster.tools;

import io.muster.cli.MusterCommand;
import io.muster.tools.faults.FaultsCommand;
import io.muster.tools.faults.SoakCommand;
import java.util.List;

/** The {@code muster} command with the subcommands that test, measure and tune it. The launcher picks this for them. */
public final class ToolsCommand {
    private ToolsCommand() {}

    public static void main(String[] arguments) {
        MusterCommand.run(
                List.of(
                        BenchCommand.class,
                        SimulateCommand.class,
                        FaultsCommand.class,
                        SoakCommand.class,
                        TuneCommand.class),
                arguments);
    }
}
