package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.Namespace;
import io.muster.client.RunToken;
import io.muster.ext.redis.RedisCommand;
import io.muster.ext.redis.RedisError;
import io.muster.ext.redis.Resp;
import io.muster.ext.redis.Scalars;
import io.muster.node.relay.Role;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The commands that touch no object, with which clients set up and check a connection. */
final class ConnectionCommands {
    /** The release of Redis whose replies these follow. Clients choose their commands by it. */
    private static final String REDIS_VERSION = "7.0.0";

    private static final String INFO = "# Server\r\nredis_version:" + REDIS_VERSION
            + "\r\nserver_name:muster\r\nredis_mode:standalone\r\n\r\n# Persistence\r\nloading:0\r\n"
            + "\r\n# Replication\r\nrole:master\r\n\r\n# Cluster\r\ncluster_enabled:0\r\n";
    private static final Map<String, String> CONFIG =
            Map.of("save", "", "appendonly", "yes", "databases", "1", "maxmemory-policy", "noeviction");

    /** A description is dozens of times as long as its name. */
    private static final int MOST_DESCRIBED_COMMANDS = 1000;

    private static final AtomicLong CONNECTIONS = new AtomicLong();

    private final Function<String, @Nullable Role> authenticate;
    private final Consumer<Role> onAuthenticated;
    private final boolean hasNoCredentials;
    private Resp reply;
    private final long connectionId = CONNECTIONS.incrementAndGet();
    private @Nullable Role role;
    private byte @Nullable [] clientName;

    ConnectionCommands(
            Function<String, @Nullable Role> authenticate, ByteWriter replies, Consumer<Role> onAuthenticated) {
        this.authenticate = authenticate;
        this.onAuthenticated = onAuthenticated;
        reply = new Resp(replies, 2);
        Role open = authenticate.apply("");
        hasNoCredentials = open != null;
        if (open != null) {
            actAs(open);
        }
    }

    /** In the version of the protocol that the client chose. */
    Resp reply() {
        return reply;
    }

    boolean isAuthenticated() {
        return role != null && !role.isRevoked();
    }

    void requireAuthentication() {
        if (!isAuthenticated()) {
            throw new RedisError("NOAUTH Authentication required.");
        }
    }

    void answer(RedisRequest request) {
        byte[][] words = request.words;
        if (!request.keyword.equals("auth") && !request.keyword.equals("hello")) {
            requireAuthentication();
        }
        switch (request.keyword) {
            case "auth" -> {
                request.needWords(2, 3);
                logIn(words[words.length - 1]);
                reply.ok();
            }
            case "hello" -> hello(words);
            case "ping" -> {
                request.needWords(1, 2);
                if (words.length == 1) {
                    reply.status("PONG");
                } else {
                    reply.bulk(words[1]);
                }
            }
            case "echo" -> {
                request.needWords(2, 2);
                reply.bulk(words[1]);
            }
            case "select" -> {
                request.needWords(2, 2);
                if (Scalars.integer(words[1]) != 0) {
                    throw new RedisError("ERR DB index is out of range");
                }
                reply.ok();
            }
            case "info" -> reply.bulk(INFO);
            case "client" -> client(request);
            case "command" -> command(request);
            case "config" -> config(request);
            default -> throw request.problem == null ? unknown(request.keyword) : request.problem;
        }
    }

    private void hello(byte[][] words) {
        long version = words.length == 1 ? reply.version() : Scalars.integer(words[1]);
        if (version != 2 && version != 3) {
            throw new RedisError("NOPROTO unsupported protocol version");
        }
        for (int at = 2; at < words.length; ) {
            String option = Scalars.keyword(words[at]);
            if (option.equals("auth") && at + 2 < words.length) {
                logIn(words[at + 2]);
                at += 3;
            } else if (option.equals("setname") && at + 1 < words.length) {
                name(words[at + 1]);
                at += 2;
            } else {
                throw RedisError.syntax();
            }
        }
        requireAuthentication();
        reply = new Resp(reply.out(), (int) version);
        reply.map(7);
        List.of("server", "muster", "version", REDIS_VERSION, "proto").forEach(reply::bulk);
        reply.integer(version);
        reply.bulk("id");
        reply.integer(connectionId);
        List.of("mode", "standalone", "role", "master", "modules").forEach(reply::bulk);
        reply.array(0);
    }

    private void client(RedisRequest request) {
        switch (subcommand(request)) {
            case "id" -> reply.integer(connectionId);
            case "getname" -> reply.bulk(clientName);
            case "setname" -> {
                request.needWords(3, 3);
                name(request.words[2]);
                reply.ok();
            }
            case "setinfo" -> reply.ok();
            default -> throw unknown("client " + subcommand(request));
        }
    }

    private void command(RedisRequest request) {
        if (request.words.length == 1
                || (request.words.length == 2 && subcommand(request).equals("info"))) {
            reply.array(RedisCommand.values().length);
            Arrays.stream(RedisCommand.values()).forEach(command -> command.describe(reply));
        } else if (subcommand(request).equals("count")) {
            reply.integer(RedisCommand.values().length);
        } else if (subcommand(request).equals("info")) {
            request.needWords(3, MOST_DESCRIBED_COMMANDS);
            reply.array(request.words.length - 2);
            for (int i = 2; i < request.words.length; i++) {
                RedisCommand named = RedisCommand.named(Scalars.keyword(request.words[i]));
                if (named == null) {
                    reply.nil();
                } else {
                    named.describe(reply);
                }
            }
        } else {
            throw unknown("command " + subcommand(request));
        }
    }

    private void config(RedisRequest request) {
        if (!subcommand(request).equals("get")) {
            throw unknown("config " + subcommand(request));
        }
        request.needWords(3, Integer.MAX_VALUE);
        List<String> wanted = Arrays.stream(request.words, 2, request.words.length)
                .map(Scalars::keyword)
                .toList();
        List<Map.Entry<String, String>> found = CONFIG.entrySet().stream()
                .filter(setting -> wanted.contains(setting.getKey()) || wanted.contains("*"))
                .toList();
        reply.map(found.size());
        for (Map.Entry<String, String> setting : found) {
            reply.bulk(setting.getKey());
            reply.bulk(setting.getValue());
        }
    }

    private void name(byte[] name) {
        if (name.length > Limits.MAX_NAME_BYTES) {
            throw new RedisError("ERR a connection's name may have " + Limits.MAX_NAME_BYTES + " bytes");
        }
        clientName = name.length == 0 ? null : name;
    }

    private void logIn(byte[] password) {
        String token = new String(password, UTF_8);
        Role granted = authenticate.apply(token);
        if (granted == null) {
            throw new RedisError("WRONGPASS invalid username-password pair or user is disabled.");
        }
        actAs(hasNoCredentials && !token.isEmpty() ? granted.confinedTo(runNamedBy(token)) : granted);
    }

    /** Without credentials, a password can only choose a namespace. */
    private Role.Run runNamedBy(String token) {
        try {
            Namespace named = RunToken.namespaceOf(token).orElseGet(() -> Namespace.parse(token));
            return new Role.Run(named.clusterId(), named.name(), named.generation());
        } catch (IllegalArgumentException _) {
            role = null; // The commands that are pipelined behind it were not meant for the default namespace.
            throw new RedisError("WRONGPASS this cluster has no credentials: give no password to use the default "
                    + "namespace, or a namespace's token to use that one");
        }
    }

    private void actAs(Role granted) {
        role = granted;
        onAuthenticated.accept(granted);
    }

    private static String subcommand(RedisRequest request) {
        request.needWords(2, Integer.MAX_VALUE);
        return Scalars.keyword(request.words[1]);
    }

    private static RedisError unknown(String command) {
        return new RedisError("ERR unknown command '" + command + "': Muster supports only part of Redis");
    }
}
