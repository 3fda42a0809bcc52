package io.muster.server.monitor;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.Muster;
import io.muster.node.relay.Role;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Metrics, checks and the status page. A connection carries one request, answered on a virtual thread. */
public final class HttpPort {
    private static final Logger LOG = LoggerFactory.getLogger(HttpPort.class);
    private static final int MAX_REQUESTS_AT_ONCE = 64;
    private static final long CONNECTION_SECONDS = 30;
    private static final String CONTENT_POLICY = "default-src 'self'; img-src data:; frame-ancestors 'none'";

    private final Monitor monitor;
    private final StatusPage page;
    private final Function<String, @Nullable Role> authenticate;
    private final Semaphore requests = new Semaphore(MAX_REQUESTS_AT_ONCE);

    /**
     * @param address of this node's main port
     * @param operators makes the clients with which the page asks the nodes
     */
    public HttpPort(
            Monitor monitor,
            String address,
            Supplier<Muster.Builder> operators,
            Function<String, @Nullable Role> authenticate) {
        this.monitor = monitor;
        this.authenticate = authenticate;
        page = new StatusPage(monitor, address, operators);
    }

    public void adopt(Channel channel) {
        channel.pipeline().addLast(new HttpServerCodec(), new Exchange());
    }

    private FullHttpResponse answer(HttpRequest request) throws IOException {
        if (request.decoderResult().isFailure()) {
            return text(BAD_REQUEST, "this port speaks HTTP");
        }
        if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            FullHttpResponse refusal = text(METHOD_NOT_ALLOWED, "everything here is read-only");
            refusal.headers().set(HttpHeaderNames.ALLOW, "GET, HEAD");
            return refusal;
        }
        QueryStringDecoder uri = new QueryStringDecoder(request.uri());
        return switch (uri.rawPath()) {
            case "/health" -> {
                monitor.look();
                yield text(OK, "ok");
            }
            case "/ready" -> readiness(monitor.look());
            default -> answerGuarded(uri, authenticate.apply(tokenOf(request)));
        };
    }

    private static FullHttpResponse readiness(Monitor.Look look) {
        String obstacle = look.whyNotReady();
        return obstacle == null ? text(OK, "ready") : text(SERVICE_UNAVAILABLE, obstacle);
    }

    private FullHttpResponse answerGuarded(QueryStringDecoder uri, @Nullable Role role) throws IOException {
        String path = uri.rawPath();
        if (role == null) {
            FullHttpResponse challenge = text(UNAUTHORIZED, "the token is missing or wrong");
            challenge.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Muster\"");
            return challenge;
        }
        if (role.run() != null) {
            return text(FORBIDDEN, "a run token reaches only the objects of its namespace");
        }
        if (role.prefix() != null) {
            return text(FORBIDDEN, "a tenant's token reaches only its own namespaces");
        }
        if (path.equals("/metrics")) {
            return response(OK, Metrics.CONTENT_TYPE, Metrics.scrape(monitor, page));
        }
        if (!role.isOperator()) {
            return text(FORBIDDEN, "the status page needs the operator's token");
        }
        return switch (path) {
            case "/" -> resource("status.html", "text/html");
            case "/status.css" -> resource("status.css", "text/css");
            case "/status.js", "/work.js", "/runs.js", "/parts.js" -> resource(path.substring(1), "text/javascript");
            case "/status.json" -> status(uri);
            default -> text(NOT_FOUND, "try /, /metrics, /health or /ready");
        };
    }

    private FullHttpResponse status(QueryStringDecoder uri) {
        String search;
        try {
            search = uri.parameters().getOrDefault("search", List.of("")).getFirst();
        } catch (IllegalArgumentException _) {
            return text(BAD_REQUEST, "the query has a malformed percent escape");
        }
        return response(OK, "application/json", page.json(search));
    }

    /** A bearer token, or the password that a browser asks its user for. */
    private static String tokenOf(HttpRequest request) {
        String[] parts =
                request.headers().get(HttpHeaderNames.AUTHORIZATION, "").split(" +", 2);
        if (parts.length < 2 || !parts[0].equalsIgnoreCase("Basic")) {
            return parts[parts.length - 1];
        }
        try {
            String userAndPassword = new String(Base64.getDecoder().decode(parts[1]), UTF_8);
            return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
        } catch (IllegalArgumentException _) {
            return "";
        }
    }

    private static FullHttpResponse resource(String name, String type) throws IOException {
        try (InputStream in = Objects.requireNonNull(HttpPort.class.getResourceAsStream(name))) {
            return response(OK, type + "; charset=utf-8", in.readAllBytes());
        }
    }

    private static FullHttpResponse text(HttpResponseStatus status, String line) {
        return response(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
    }

    private static FullHttpResponse response(HttpResponseStatus status, String type, byte[] body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, type)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_POLICY)
                .set("x-content-type-options", "nosniff");
        return response;
    }

    /** Never throws, because an uncaught exception halts the node. */
    private FullHttpResponse answerSafely(HttpRequest request) {
        if (!requests.tryAcquire()) {
            return text(SERVICE_UNAVAILABLE, "too many requests at once");
        }
        try {
            return answer(request);
        } catch (CompletionException _) {
            return text(SERVICE_UNAVAILABLE, "the node's thread does not answer");
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot answer an HTTP request", e);
            return text(HttpResponseStatus.INTERNAL_SERVER_ERROR, "see the node's log");
        } finally {
            requests.release();
        }
    }

    private final class Exchange extends SimpleChannelInboundHandler<HttpObject> {
        private boolean asked;

        @Override
        public void channelActive(ChannelHandlerContext context) {
            Channel channel = context.channel();
            Future<?> deadline =
                    context.executor().schedule(() -> channel.close(), CONNECTION_SECONDS, TimeUnit.SECONDS);
            channel.closeFuture().addListener(_ -> deadline.cancel(false));
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (message instanceof HttpRequest request && !asked) {
                asked = true;
                Thread.startVirtualThread(
                        () -> context.writeAndFlush(answerSafely(request)).addListener(ChannelFutureListener.CLOSE));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
