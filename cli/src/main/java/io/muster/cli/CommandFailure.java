package io.muster.cli;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.protocol.Status;
import java.util.Locale;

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

    /** The outcome is unknown. */
    public static CommandFailure noAnswer(String message) {
        return new CommandFailure(NO_ANSWER, message);
    }

    static CommandFailure of(MusterException failure) {
        boolean answered = failure instanceof DidNotHappenException && failure.status() != Status.NOT_SENT;
        String kind = failure.status().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        return answered
                ? refused(failure.getMessage() + " (" + kind + ")")
                : noAnswer(String.valueOf(failure.getMessage()));
    }

    public int exitStatus() {
        return exitStatus;
    }
}
