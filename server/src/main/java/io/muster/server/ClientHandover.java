package io.muster.server;

import io.muster.server.client.RelayHost;
import io.muster.server.net.Fatal;
import io.muster.server.net.SharedReadBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;

/** Carries a client's connection from the thread that read its hello to its relay's, with whatever it has sent since. */
final class ClientHandover extends SimpleChannelInboundHandler<ByteBuf> {
    private final RelayHost relay;
    private final byte[] hello;
    private final boolean affordable;
    private final ByteBuf early = Unpooled.buffer(0, SharedReadBuffer.BYTES);

    ClientHandover(RelayHost relay, byte[] hello, boolean affordable) {
        this.relay = relay;
        this.hello = hello;
        this.affordable = affordable;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Channel channel = context.channel();
        Runnable arrival = Fatal.guard(() -> arrive(context));
        Runnable register = () -> relay.thread().loop().register(channel).addListener(_ -> arrival.run());
        channel.deregister().addListener(_ -> relay.thread().execute(register));
    }

    /** Only a client that has hung up can overfill the buffer, as Netty then reads even a paused channel to its end. */
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
        if (in.readableBytes() > early.maxWritableBytes()) {
            context.close();
        } else if (in.isReadable()) {
            early.writeBytes(in);
            context.channel().config().setAutoRead(false);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void arrive(ChannelHandlerContext context) {
        Channel channel = context.channel();
        if (channel.isActive()) {
            channel.config().setAutoRead(true);
            relay.adopt(channel, this, hello, hello.length, affordable);
            context.fireChannelRead(early);
        }
    }
}
