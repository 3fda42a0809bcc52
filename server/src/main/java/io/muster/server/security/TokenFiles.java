package io.muster.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.Namespace;
import io.muster.client.RunToken;
import io.muster.node.relay.Role;
import io.muster.protocol.Secrets;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All of a node's files of tokens, as they were at one moment. */
final class TokenFiles {
    private static final int DIGITS_OF_DIGEST = 8;

    final Tokens operators;
    final Map<String, Long> tenantQuotas;
    private final Tokens workers;
    private final LimitedTokens limited;
    private final Map<String, Role> roles = new LinkedHashMap<>();

    private TokenFiles(Tokens workers, Tokens operators, LimitedTokens limited) throws GeneralSecurityException {
        this.workers = workers;
        this.operators = operators;
        this.limited = limited;
        tenantQuotas = limited.quotasByPrefix();
        if (workers.all().stream().anyMatch(operators.all()::contains)) {
            throw new GeneralSecurityException("a worker's token is also an operator's");
        }
        for (String token : workers.all()) {
            add(token, Role.CLIENT, "a worker");
        }
        for (String token : operators.all()) {
            add(token, Role.OPERATOR, "an operator");
        }
        for (LimitedTokens.Line line : limited.lines()) {
            if (roles.containsKey(line.token())) {
                throw new GeneralSecurityException(
                        "a token of " + LimitedTokens.FILE + " is also a worker's or an operator's");
            }
            add(line.token(), line.role(), line.role().holder());
        }
    }

    private void add(String token, Role role, String holder) throws GeneralSecurityException {
        Secrets.remember(token);
        String digest = Tokens.digestOf(token).substring(0, DIGITS_OF_DIGEST);
        roles.put(token, role.heldBy(holder + " (token " + digest + ")", role.revoked()));
    }

    static List<Path> in(Path folder) {
        return List.of(
                folder.resolve(Tokens.WORKERS_FILE),
                folder.resolve(Tokens.OPERATORS_FILE),
                folder.resolve(LimitedTokens.FILE));
    }

    static TokenFiles read(Path folder, @Nullable TokenFiles inUse, WithdrawnTokens withdrawn)
            throws IOException, GeneralSecurityException {
        TokenFiles files = new TokenFiles(
                Tokens.read(folder.resolve(Tokens.WORKERS_FILE), inUse == null ? null : inUse.workers),
                Tokens.read(folder.resolve(Tokens.OPERATORS_FILE), inUse == null ? null : inUse.operators),
                LimitedTokens.read(folder.resolve(LimitedTokens.FILE), inUse == null ? null : inUse.limited));
        for (Map.Entry<String, List<String>> file : files.byFileName().entrySet()) {
            withdrawn.requireNoneIn(file.getKey(), file.getValue());
        }
        withdrawn.onRead(files.byFileName());
        return files;
    }

    private Map<String, List<String>> byFileName() {
        return Map.of(
                Tokens.WORKERS_FILE, workers.all(),
                Tokens.OPERATORS_FILE, operators.all(),
                LimitedTokens.FILE, limited.all());
    }

    /**
     * Null if the token is refused. The same token gives equal roles. The time depends on the length of the offer, and
     * not on how much of it is right.
     */
    @Nullable
    Role roleOf(String offer) {
        Namespace run = RunToken.namespaceOf(offer).orElse(null);
        Role found = null;
        for (Map.Entry<String, Role> known : roles.entrySet()) {
            Role role = known.getValue();
            if (isSame(offer, known.getKey())) {
                found = role;
            } else if (run != null && !role.isMonitor() && isSame(offer, RunToken.derive(known.getKey(), run))) {
                found = role.confinedTo(new Role.Run(run.clusterId(), run.name(), run.generation()));
            }
        }
        return found;
    }

    private static boolean isSame(String offer, String token) {
        return MessageDigest.isEqual(offer.getBytes(UTF_8), token.getBytes(UTF_8));
    }
}
