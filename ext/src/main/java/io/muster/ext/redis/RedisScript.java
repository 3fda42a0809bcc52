package io.muster.ext.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.ObjectType.Effect;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;

/**
 * Redis commands on the keys of one slot, which run in order as a single call: so they are atomic, and run once. The
 * call's result is a list of how many of them ran and the bytes of their replies.
 *
 * @param version of Redis's protocol, for the replies
 * @param whole whether all must run. If not, it stops once the replies are long, and the rest are sent again.
 */
public record RedisScript(int version, boolean whole, List<Step> steps) {
    public static final String TYPE = "@redis";
    public static final String METHOD = "run";

    public static final int MAX_STEPS = 10_000;

    /** Leaves room in the result for one more reply of any size. */
    private static final int LONG_REPLIES_BYTES = 24 << 10;

    private static final int MAX_REPLIES_BYTES = Limits.MODEST_PAYLOAD_BYTES - 32;

    private static final byte[] LEFT_OUT =
            "-NOREPLY the transaction ran, but this reply is past its 16 MiB\r\n".getBytes(UTF_8);

    @SuppressWarnings("ArrayRecordComponent")
    public record Step(RedisCommand command, byte[][] words) {}

    public boolean onlyReads() {
        return steps.stream().allMatch(step -> step.command.onlyReads());
    }

    public void write(ByteWriter out) {
        out.u8(version).bool(whole).varint(steps.size());
        for (Step step : steps) {
            out.varint(step.words.length);
            for (byte[] word : step.words) {
                out.blob(word);
            }
        }
    }

    /** Throws {@link MalformedException}. */
    public static RedisScript read(ByteReader in) {
        int version = in.u8();
        boolean whole = in.bool();
        List<Step> steps = new ArrayList<>();
        for (int left = in.upTo(MAX_STEPS); left > 0; left--) {
            byte[][] words = new byte[in.count()][];
            for (int i = 0; i < words.length; i++) {
                words[i] = in.raw(in.upTo(RedisCommand.MAX_WORD_BYTES));
            }
            RedisCommand command = words.length == 0 ? null : RedisCommand.named(Scalars.keyword(words[0]));
            if (command == null) {
                throw new MalformedException("not a command");
            }
            steps.add(new Step(command, words));
        }
        return new RedisScript(version, whole, steps);
    }

    /** Returns the call's result. */
    public byte[] run(Keyspace space) {
        if (whole && space.isFull() && !onlyReads()) {
            return Status.FULL.result("a node is short of memory or disk, so the transaction did not run");
        }
        ByteWriter replies = new ByteWriter();
        long ran = whole ? runAll(space, replies) : runSome(space, replies);
        return Values.result(List.of(ran, replies.toArray()));
    }

    /** Returns the reply. */
    byte[] runStep(int place, Keyspace space) {
        Resp reply = new Resp(new ByteWriter(), version);
        run(steps.get(place), space, reply);
        return reply.out().toArray();
    }

    private int runSome(Keyspace space, ByteWriter replies) {
        Resp reply = new Resp(new ByteWriter(), version);
        int ran = 0;
        for (; ran < steps.size() && replies.size() < LONG_REPLIES_BYTES; ran++) {
            run(steps.get(ran), space, reply);
            replies.raw(reply.out().array(), 0, reply.out().size());
        }
        return ran;
    }

    /** Every change is made and every command answered, though perhaps only to say that its reply did not fit. */
    private int runAll(Keyspace space, ByteWriter replies) {
        Resp reply = new Resp(new ByteWriter(), version);
        boolean overflowed = false;
        for (int i = 0; i < steps.size(); i++) {
            long room = MAX_REPLIES_BYTES - replies.size() - (long) (steps.size() - i - 1) * LEFT_OUT.length;
            // Skipped, or else ten thousand reads could each copy 16 MiB for nothing.
            boolean skipped = overflowed && steps.get(i).command.onlyReads();
            if (!skipped) {
                run(steps.get(i), space, reply);
            }
            if (skipped || reply.out().size() > room) {
                overflowed = true;
                replies.raw(LEFT_OUT);
            } else {
                replies.raw(reply.out().array(), 0, reply.out().size());
            }
        }
        return steps.size();
    }

    static boolean isOverLimit(Resp reply) {
        return reply.out().size() > MAX_REPLIES_BYTES;
    }

    private static void run(Step step, Keyspace space, Resp reply) {
        reply.out().clear();
        RedisError error;
        try {
            if (!step.command.keysOf(step.words).stream().allMatch(space::holds)) {
                throw RedisError.crossSlot();
            }
            if (space.isFull() && step.command.effect == Effect.GROWS) {
                throw RedisError.full();
            }
            step.command.body.run(space, step.words, reply);
            // No stored value is this long, so only a command that reads several can be, and it has changed nothing.
            if (reply.out().size() <= MAX_REPLIES_BYTES - LONG_REPLIES_BYTES) {
                return;
            }
            error = new RedisError("ERR the reply is over the limit of 16 MiB");
        } catch (RedisError refused) {
            error = refused;
        } catch (Refusal refusal) {
            error = translate(refusal.result());
        }
        reply.out().clear();
        reply.error(error.reply());
    }

    private static RedisError translate(byte[] result) {
        return switch (Status.of(result[0])) {
            case WRONG_TYPE -> RedisError.wrongType();
            case OVERFLOW -> Scalars.overflow();
            case FULL -> RedisError.full();
            default -> new RedisError("ERR " + new String(result, 1, result.length - 1, UTF_8));
        };
    }
}
