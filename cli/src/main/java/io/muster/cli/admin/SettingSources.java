package io.muster.cli.admin;

import io.muster.protocol.TextFile;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Gives an option that is not on the command line its value from the environment, or else from the settings file. */
final class SettingSources implements IDefaultValueProvider {
    static final String FILE_OPTION = "--config";

    /** Kubernetes and Docker set NAME_PORT to this for each service, so one called muster-http sets MUSTER_HTTP_PORT. */
    private static final Pattern SERVICE_LINK = Pattern.compile("(tcp|udp|sctp)://\\S+:\\d+");

    /** Quotes and comments would become part of a zone's or a folder's name. */
    private static final Pattern NOT_A_VALUE = Pattern.compile("^[\"']|\\s#");

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
            return null;
        }
        String fromEnvironment = environment(option.longestName());
        String value = fromEnvironment != null
                ? fromEnvironment
                : file(option.command()).getProperty(option.longestName().substring(2));
        return value == null ? null : value.strip();
    }

    private static @Nullable String environment(String option) {
        String value =
                System.getenv("MUSTER_" + option.substring(2).replace('-', '_').toUpperCase(Locale.ROOT));
        return value == null || SERVICE_LINK.matcher(value).matches() ? null : value;
    }

    private static Properties file(CommandSpec command) {
        Path given = command.findOption(FILE_OPTION).getValue();
        String path = given != null ? given.toString() : environment(FILE_OPTION);
        Properties settings = new Properties();
        if (path == null) {
            return settings;
        }
        try {
            settings.load(new StringReader(TextFile.read(Path.of(path))));
        } catch (IOException | IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), "cannot read the settings file: " + e);
        }
        for (String key : settings.stringPropertyNames()) {
            if (command.findOption("--" + key) == null) {
                throw new ParameterException(command.commandLine(), path + " has the unknown setting '" + key + "'");
            }
            String value = settings.getProperty(key);
            if (NOT_A_VALUE.matcher(value).find()) {
                throw new ParameterException(
                        command.commandLine(),
                        path + " gives '" + key + "' the value " + value
                                + ": leave out quotes, and put a comment on a line of its own");
            }
        }
        return settings;
    }
}
