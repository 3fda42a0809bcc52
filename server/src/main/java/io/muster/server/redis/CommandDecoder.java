package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.muster.ext.redis.RedisCommand;
import io.muster.ext.redis.RedisError;
import io.muster.protocol.Frames;
import io.muster.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a client's bytes into {@link RedisRequest}s, as arrays or typed inline. Memory follows the bytes that have come, not
 * the lengths that they claim. After a protocol error it passes on a {@link RedisError}, and then nothing.
 */
final class CommandDecoder extends ByteToMessageDecoder {
    /** Leaves room for the lengths of a script's commands. */
    static final int MAX_COMMAND_BYTES = Limits.MODEST_PAYLOAD_BYTES - 1024;

    private static final int MAX_LINE_BYTES = 64 << 10;
    private static final int MAX_COMMAND_BYTES_OF_STRANGER = 16 << 10;
    private static final int WORD_OVERHEAD_BYTES = 24;
    private static final Pattern INLINE_WORD =
            Pattern.compile("\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|'([^']*+)'|([^\\s\"']++))(?=\\s|$)");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:x(\\p{XDigit}{2})|(.))");

    private List<byte[]> words = new ArrayList<>();
    private int maxBytes = MAX_COMMAND_BYTES_OF_STRANGER;
    private int wordsLeft;
    private int nextWordBytes = -1;
    private int weight;
    private boolean broken;

    /** Until the client has shown a token, where one is needed, its commands must be short. */
    void trust() {
        maxBytes = MAX_COMMAND_BYTES;
    }

    long heldBytes() {
        return (long) weight + actualReadableBytes();
    }

    /** What is still to come of the word that is arriving. */
    int awaitedBytes() {
        return Math.max(0, nextWordBytes - actualReadableBytes());
    }

    /** Netty's own would read on by itself until a command is whole, though the connection has been paused. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        context.fireChannelReadComplete();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        try {
            if (!broken && read(in)) {
                out.add(new RedisRequest(words.toArray(byte[][]::new), weight));
                words = new ArrayList<>();
                weight = 0;
            }
        } catch (RedisError error) {
            broken = true;
            out.add(error);
        }
        if (broken) {
            in.skipBytes(in.readableBytes());
        }
    }

    /** Returns whether a command is complete. */
    private boolean read(ByteBuf in) {
        if (wordsLeft == 0) {
            if (isMustersHello(in)) {
                throw error("this is the node's Redis port");
            }
            String line = line(in);
            if (line == null) {
                return false;
            }
            if (!line.startsWith("*")) {
                split(line);
                return !words.isEmpty();
            }
            wordsLeft = length(line, maxBytes / WORD_OVERHEAD_BYTES, "multibulk");
        }
        while (wordsLeft > 0 && readWord(in)) {
            wordsLeft--;
        }
        return wordsLeft == 0 && !words.isEmpty();
    }

    /** It holds no line break, so a client that dialed the wrong port would hear nothing at all. */
    private static boolean isMustersHello(ByteBuf in) {
        int at = in.readerIndex();
        return in.readableBytes() >= 2 * Integer.BYTES + 1
                && in.getByte(at + Integer.BYTES) == Frames.HELLO
                && in.getIntLE(at + Integer.BYTES + 1) == Frames.MAGIC;
    }

    private boolean readWord(ByteBuf in) {
        if (nextWordBytes < 0) {
            String line = line(in);
            if (line == null) {
                return false;
            }
            if (!line.startsWith("$")) {
                throw error("expected '$'");
            }
            nextWordBytes = length(
                    line, Math.min(RedisCommand.MAX_WORD_BYTES, maxBytes - weight - WORD_OVERHEAD_BYTES), "bulk");
        }
        if (in.readableBytes() < nextWordBytes + 2) {
            return false;
        }
        byte[] word = new byte[nextWordBytes];
        if (in.readBytes(word).readByte() != '\r' || in.readByte() != '\n') {
            throw error("a bulk string is longer than it said");
        }
        add(word);
        nextWordBytes = -1;
        return true;
    }

    private void split(String line) {
        Matcher word = INLINE_WORD.matcher(line);
        int end = 0;
        for (; word.find(); end = word.end()) {
            String text = word.group(1) != null ? unescape(word.group(1)) : word.group(word.group(2) != null ? 2 : 3);
            add(text.getBytes(ISO_8859_1));
        }
        if (!line.substring(end).isBlank()) {
            throw error("unbalanced quotes in request");
        }
    }

    private void add(byte[] word) {
        words.add(word);
        weight += word.length + WORD_OVERHEAD_BYTES;
    }

    private static String unescape(String quoted) {
        return ESCAPE.matcher(quoted)
                .replaceAll(escape -> Matcher.quoteReplacement(
                        escape.group(1) != null
                                ? Character.toString(HexFormat.fromHexDigits(escape.group(1)))
                                : switch (escape.group(2)) {
                                    case "n" -> "\n";
                                    case "r" -> "\r";
                                    case "t" -> "\t";
                                    case "b" -> "\b";
                                    case "a" -> "\007";
                                    default -> escape.group(2);
                                }));
    }

    private static @Nullable String line(ByteBuf in) {
        int length = in.bytesBefore(Math.min(in.readableBytes(), MAX_LINE_BYTES), (byte) '\n');
        if (length < 0) {
            if (in.readableBytes() >= MAX_LINE_BYTES) {
                throw error("too big inline request");
            }
            return null;
        }
        boolean hasReturn = length > 0 && in.getByte(in.readerIndex() + length - 1) == '\r';
        String line = in.toString(in.readerIndex(), hasReturn ? length - 1 : length, ISO_8859_1);
        in.skipBytes(length + 1);
        return line;
    }

    private static int length(String line, int max, String what) {
        long length;
        try {
            length = Long.parseLong(line, 1, line.length(), 10);
        } catch (NumberFormatException _) {
            throw error("invalid " + what + " length");
        }
        if (length < 0 || length > max) {
            throw error("invalid " + what + " length: a command takes 16 MiB at most, and 16 KiB before AUTH,"
                    + " counting " + WORD_OVERHEAD_BYTES + " bytes more for each word");
        }
        return (int) length;
    }

    private static RedisError error(String problem) {
        return new RedisError("ERR Protocol error: " + problem);
    }
}
