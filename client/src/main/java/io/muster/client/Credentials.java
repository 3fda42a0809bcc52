package io.muster.client;

import io.muster.protocol.Secrets;
import io.muster.protocol.net.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What a client needs to reach a secured cluster: the authority to trust, and a token. Share one among all the clients
 * of a process. Files are read again for each new connection, so they can be replaced under a running client. Whatever cannot be read is reported by an {@link IllegalArgumentException}.
 */
public final class Credentials {
    /** The authority's certificate, in a folder of credentials. */
    public static final String AUTHORITY_FILE = "ca.pem";

    /** The token, in a folder of credentials. */
    public static final String TOKEN_FILE = "token";

    final Supplier<Tls> tls;
    final Supplier<String> token;

    private Credentials(Supplier<Tls> tls, Supplier<String> token) {
        this.tls = tls;
        this.token = () -> Secrets.remember(token.get());
        Secrets.remember(token.get());
    }

    /** Reads the {@code worker} or {@code operator} folder that {@code muster secure} made. */
    public static Credentials read(Path folder) {
        try {
            Supplier<String> token = new FollowedFile<>(folder.resolve(TOKEN_FILE), Function.identity());
            return new Credentials(trusting(folder.resolve(AUTHORITY_FILE)), token);
        } catch (IOException e) {
            throw unreadable("a worker's or an operator's credentials", folder, e);
        }
    }

    /** Takes a PEM file of the authority's certificate. */
    public static Credentials of(Path authority, String token) {
        return new Credentials(trusting(authority), token::strip);
    }

    /** Takes the authority's certificate as PEM text, as a store of secrets gives it. */
    public static Credentials ofPem(String authority, String token) {
        Tls tls = Tls.trusting(authority, "the PEM text");
        return new Credentials(() -> tls, token::strip);
    }

    /**
     * From {@code MUSTER_TLS_CA}, which is a file or PEM text, and {@code MUSTER_TOKEN}. The folder
     * {@code MUSTER_CREDENTIALS} stands in for both, or for the authority alone.
     */
    public static Optional<Credentials> fromEnvironment() {
        return fromEnvironment(Credentials::read);
    }

    /** The same, for a program that takes other folders too. */
    public static Optional<Credentials> fromEnvironment(Function<Path, Credentials> readFolder) {
        Map<String, String> environment = System.getenv();
        String authority = environment.getOrDefault("MUSTER_TLS_CA", "");
        String token = environment.getOrDefault("MUSTER_TOKEN", "");
        if (!authority.isEmpty()) {
            return Optional.of(Tls.isPem(authority) ? ofPem(authority, token) : of(Path.of(authority), token));
        }
        String folder = environment.getOrDefault("MUSTER_CREDENTIALS", "");
        if (folder.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(
                token.isEmpty() ? readFolder.apply(Path.of(folder)) : of(Path.of(folder, AUTHORITY_FILE), token));
    }

    /**
     * A token for a run's workers, which reaches the objects of this namespace and nothing else. It is good for as long
     * as the namespace lives and the nodes accept the token that it was made from.
     */
    public String runToken(Namespace namespace) {
        String parent = token.get();
        if (parent.isEmpty() || RunToken.namespaceOf(parent).isPresent()) {
            throw new IllegalArgumentException("a run token is made from a worker's or an operator's token");
        }
        return RunToken.derive(parent, namespace);
    }

    /** The same authority with the {@link #runToken}, for workers in this process. */
    public Credentials forRun(Namespace namespace) {
        String runToken = runToken(namespace);
        return new Credentials(tls, () -> runToken);
    }

    private static Supplier<Tls> trusting(Path authority) {
        try {
            return new FollowedFile<>(authority, pem -> Tls.trusting(pem, authority.toString()));
        } catch (IOException e) {
            throw unreadable("certificates", authority, e);
        }
    }

    /** It has no cause, since that would quote the path, which may be a misplaced token. */
    private static IllegalArgumentException unreadable(String what, Path path, IOException failure) {
        return new IllegalArgumentException(Secrets.hiddenIn("cannot read " + what + " from " + path + ": " + failure));
    }
}
