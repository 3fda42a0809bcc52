package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.Json;
import io.muster.cli.common.SurveyOptions;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "where", description = "Shows the group that holds an object, its primary and its replicas.")
public final class WhereCommand implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The object's name. It need not exist.")
    private String name = "";

    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

    @Override
    public void run() {
        ClusterView.Location location = options.survey().take().locate(name);
        if (json) {
            System.out.println(Json.line(location));
        } else {
            System.out.println("group     " + location.group());
            System.out.println("primary   " + Objects.requireNonNullElse(location.primary(), "none just now"));
            System.out.println("replicas  " + String.join(", ", location.replicas()));
        }
    }
}
