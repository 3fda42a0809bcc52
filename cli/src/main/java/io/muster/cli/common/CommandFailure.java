package io.muster.cli.common;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.protocol.Status;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Locale;
import java.util.function.Supplier;

/** Ends a command with one line on stderr and an exit status. */
public final class CommandFailure extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public static final int REFUSED = 1;
    public static final int WRONG_USAGE = 2;
    public static final int NO_ANSWER = 3;

    private final int exitStatus;

    private CommandFailure(int exitStatus, String message) {
        super(message);
        this.exitStatus = exitStatus;
    }

    /** It did not happen, or a check failed. */
    public static CommandFailure refused(String message) {
        return new CommandFailure(REFUSED, message);
    }

    public static CommandFailure wrongUsage(String message) {
        return new CommandFailure(WRONG_USAGE, message);
    }

    public static void requireUsage(boolean holds, String otherwise) {
        if (!holds) {
            throw wrongUsage(otherwise);
        }
    }

    /** Takes an {@link IllegalArgumentException} for the user's mistake. */
    public static <T> T readUsage(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (IllegalArgumentException e) {
            throw wrongUsage(String.valueOf(e.getMessage()));
        }
    }

    /** The outcome is unknown. */
    public static CommandFailure noAnswer(String message) {
        return new CommandFailure(NO_ANSWER, message);
    }

    public static CommandFailure of(MusterException failure) {
        boolean answered = failure instanceof DidNotHappenException && failure.status() != Status.NOT_SENT;
        String kind = failure.status().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        return answered
                ? refused(failure.getMessage() + " (" + kind + ")")
                : noAnswer(String.valueOf(failure.getMessage()));
    }

    /** Several of these exceptions' messages hold only a path. */
    public static CommandFailure of(IOException failure) {
        return refused(
                switch (failure) {
                    case NoSuchFileException _ -> failure.getMessage() + " does not exist";
                    case FileAlreadyExistsException _ -> failure.getMessage() + " already exists";
                    case NotDirectoryException _ -> failure.getMessage() + " is not a folder";
                    case AccessDeniedException _ -> failure.getMessage() + ": permission denied";
                    case FileSystemException other when other.getReason() != null -> String.valueOf(other.getMessage());
                    default -> failure.toString();
                });
    }

    public int exitStatus() {
        return exitStatus;
    }
}
