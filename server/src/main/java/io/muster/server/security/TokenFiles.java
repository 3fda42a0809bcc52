package io.muster.server.security;

import io.muster.client.RunToken;
import io.muster.node.relay.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Both of a node's files of tokens, as they were at one moment. */
record TokenFiles(Tokens workers, Tokens operators) {
    static List<Path> in(Path folder) {
        return List.of(folder.resolve(Tokens.WORKERS_FILE), folder.resolve(Tokens.OPERATORS_FILE));
    }

    static TokenFiles read(Path folder, @Nullable TokenFiles inUse, WithdrawnTokens withdrawn)
            throws IOException, GeneralSecurityException {
        Tokens workers = Tokens.read(folder.resolve(Tokens.WORKERS_FILE), inUse == null ? null : inUse.workers);
        Tokens operators = Tokens.read(folder.resolve(Tokens.OPERATORS_FILE), inUse == null ? null : inUse.operators);
        if (workers.overlap(operators)) {
            throw new GeneralSecurityException("a worker's token is also an operator's");
        }
        withdrawn.requireNoneIn(Tokens.WORKERS_FILE, workers.all());
        withdrawn.requireNoneIn(Tokens.OPERATORS_FILE, operators.all());
        withdrawn.onChange(Tokens.WORKERS_FILE, inUse == null ? List.of() : inUse.workers.all(), workers.all());
        withdrawn.onChange(Tokens.OPERATORS_FILE, inUse == null ? List.of() : inUse.operators.all(), operators.all());
        return new TokenFiles(workers, operators);
    }

    /** Null if the token is refused. The same token gives equal roles. */
    @Nullable
    Role roleOf(String token) {
        boolean worker = workers.contain(token);
        if (operators.contain(token)) {
            return Role.OPERATOR;
        }
        if (worker) {
            return Role.CLIENT;
        }
        return RunToken.namespaceOf(token)
                .filter(run -> workers.signed(token, run) || operators.signed(token, run))
                .map(run -> new Role.Run(run.clusterId(), run.name(), run.generation()))
                .map(run -> new Role(Role.Rank.CLIENT, run, Role.CLIENT.revoked()))
                .orElse(null);
    }
}
