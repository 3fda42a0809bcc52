package io.muster.server.security;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;

/** Stands behind the TLS handler, and makes a connection end as a plain one does. */
final class TlsEnding extends ChannelDuplexHandler {
    /** A bad record or handshake costs that connection. The handlers behind would take it for a bug of ours. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            context.fireExceptionCaught(cause);
        } else {
            context.channel().close();
        }
    }

    /**
     * Skips TLS's closing message. While that waited for a full socket, a link that was given up would go on delivering
     * packets. Every protocol here carries lengths, so a message that is cut short is noticed without it.
     */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        context.pipeline().firstContext().close(promise);
    }
}
