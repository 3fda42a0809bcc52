package io.muster.cli.common;

import java.net.URI;
import java.nio.file.Path;

/** What it takes to run this program again in another process. */
public final class ThisProgram {
    public static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();

    public static final String MAIN_CLASS = "io.muster.cli.MusterCommand";

    /** The one jar that holds all that a node needs. */
    public static final Path JAR = Path.of(URI.create(ThisProgram.class
            .getProtectionDomain()
            .getCodeSource()
            .getLocation()
            .toString()));

    private ThisProgram() {}
}
