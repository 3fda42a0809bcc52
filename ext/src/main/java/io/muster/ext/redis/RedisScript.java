package io.muster.ext.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.ObjectType.Effect;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.apply.RoomVerdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Redis commands on the keys of one slot, which run in order as a single call: so they are atomic, and run once. The
 * call's result is a list of how many of them ran and the bytes of their replies.
 *
 * @param version of Redis's protocol, for the replies
 * @param whole whether all must run. If not, it stops once the replies are long or room has yet to be granted, and the
 *     rest are sent again. If none ran, the first is a read with a long reply, which must come without the writes.
 */
public record RedisScript(int version, boolean whole, List<Step> steps) {
    public static final String TYPE = "@redis";
    public static final String METHOD = "run";

    public static final int MAX_STEPS = 10_000;

    /** Leaves room in the result for one more reply of any size. */
    static final int LONG_REPLIES_BYTES = 24 << 10;

    static final int MAX_REPLIES_BYTES = Limits.MODEST_PAYLOAD_BYTES - 32;
    static final byte[] NO_ROOM_FOR_TRANSACTION =
            Status.FULL.result("a node is short of memory or disk, so the transaction did not run");

    private static final int MAX_REPLY_BYTES = MAX_REPLIES_BYTES - LONG_REPLIES_BYTES;

    /** Of a transaction's replies that were made and then replaced by an error. */
    private static final int MOST_DROPPED_BYTES = 2 * MAX_REPLIES_BYTES;

    private static final byte[] LEFT_OUT =
            "-NOREPLY the transaction ran, but this reply is past its 16 MiB\r\n".getBytes(UTF_8);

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

    /** The keys of the hashes that an encoded script lists, found without copying its values. */
    public static List<byte[]> listedKeys(ByteReader in) {
        List<byte[]> keys = new ArrayList<>(0);
        return skim(in, _ -> true, keys::add) ? keys : List.of();
    }

    /** Whether all the commands of an encoded script take data out or read it. */
    public static boolean onlyFrees(ByteReader in) {
        return skim(in, command -> command.effect == Effect.SHRINKS || command.onlyReads(), _ -> {});
    }

    /** Returns whether the script is well formed and all its commands pass the test. */
    private static boolean skim(ByteReader in, Predicate<RedisCommand> test, Consumer<byte[]> listedKeys) {
        try {
            in.skip(2); // The version, and whether it is whole.
            for (int left = in.upTo(MAX_STEPS); left > 0; left--) {
                int words = in.count() - 1;
                RedisCommand command = RedisCommand.named(Scalars.keyword(in.blob()));
                if (command == null || !test.test(command)) {
                    return false;
                }
                for (; words > 0; words--) {
                    if (command.listsHash()) {
                        listedKeys.accept(in.blob());
                    } else {
                        in.skip(in.count());
                    }
                }
            }
            return true;
        } catch (MalformedException _) {
            return false; // It will be refused at once.
        }
    }

    /** Returns the call's result. */
    public byte[] run(Keyspace space) {
        if (!whole) {
            return runWhile(space, _ -> RoomVerdict.ADMITTED);
        }
        return space.isFull() && !onlyReads() ? NO_ROOM_FOR_TRANSACTION : runAll(space);
    }

    /** Returns the reply. */
    byte[] runStep(int place, Keyspace space) {
        Resp reply = new Resp(new ByteWriter(), version);
        run(steps.get(place), space, reply, MAX_REPLY_BYTES);
        space.publish();
        return reply.take().toArray();
    }

    /** Asks about each command in turn, by its place, and stops at the first that is put off. Returns the call's result. */
    byte[] runWhile(Keyspace space, IntFunction<RoomVerdict> admission) {
        Resp reply = new Resp(new ByteWriter(), version);
        Answers answers = new Answers();
        for (int i = 0; i < steps.size() && answers.bytes < LONG_REPLIES_BYTES; i++) {
            RoomVerdict verdict = admission.apply(i);
            if (verdict == RoomVerdict.PUT_OFF) {
                break;
            } else if (verdict == RoomVerdict.ADMITTED) {
                run(steps.get(i), space, reply, MAX_REPLY_BYTES);
                space.publish();
            } else {
                reply.error(RedisError.full().reply());
            }
            answers.add(reply.take());
        }
        return answers.asResult();
    }

    /** Every command is answered, though perhaps only to say that its reply did not fit. */
    private byte[] runAll(Keyspace space) {
        Resp reply = new Resp(new ByteWriter(), version);
        Answers answers = new Answers();
        boolean overflowed = false;
        long droppedBytes = 0;
        for (int i = 0; i < steps.size(); i++) {
            long room = MAX_REPLIES_BYTES - answers.bytes - (long) (steps.size() - i - 1) * LEFT_OUT.length;
            // Skipped, or else ten thousand reads could each copy 16 MiB for nothing.
            boolean skipped = overflowed && steps.get(i).command.onlyReads();
            if (!skipped) {
                droppedBytes += run(steps.get(i), space, reply, Math.min(room, MAX_REPLY_BYTES));
            }
            boolean leftOut = skipped || reply.size() > room;
            overflowed |= leftOut
                    || (droppedBytes > MOST_DROPPED_BYTES && space.rules().admitsEveryCall());
            answers.add(leftOut ? Payload.of(LEFT_OUT) : reply.take());
        }
        space.publish();
        return answers.asResult();
    }

    static boolean isOverLimit(Resp reply) {
        return reply.size() > MAX_REPLIES_BYTES;
    }

    /**
     * Returns how much of a reply it made in vain.
     *
     * @param roomForOldValue how long a reply may be if nothing else will be left of the value that it shows
     */
    private static int run(Step step, Keyspace space, Resp reply, long roomForOldValue) {
        reply.clear();
        RedisError error;
        try {
            if (!step.command.keysOf(step.words).stream().allMatch(space::holds)) {
                throw RedisError.crossSlot();
            }
            if (space.isFull() && step.command.effect == Effect.GROWS) {
                throw RedisError.full();
            }
            if (step.command.returnsOldValue(step.words)
                    && space.rules().keepsValuesTooLongToReturn()
                    && ReplySizes.ofString(space.peekAt(step.words[1])) > roomForOldValue) {
                throw RedisError.longReply();
            }
            step.command.body.run(space, step.words, reply);
            if (reply.size() <= MAX_REPLY_BYTES) {
                return 0;
            }
            error = RedisError.longReply();
        } catch (RedisError refused) {
            error = refused;
        } catch (Refusal refusal) {
            error = translate(refusal.result());
        }
        int dropped = reply.size();
        reply.clear();
        reply.error(error.reply());
        return dropped;
    }

    private static RedisError translate(byte[] result) {
        return switch (Status.of(result[0])) {
            case WRONG_TYPE -> RedisError.wrongType();
            case OVERFLOW -> Scalars.overflow();
            case FULL -> RedisError.full();
            default -> new RedisError("ERR " + new String(result, 1, result.length - 1, UTF_8));
        };
    }

    /** The replies so far. They are copied only once more, into a result of just their size. */
    private static final class Answers {
        private final List<Payload> replies = new ArrayList<>();
        private int bytes;

        void add(Payload reply) {
            replies.add(reply);
            bytes += reply.length();
        }

        byte[] asResult() {
            ByteWriter head = new ByteWriter().u8(Values.LIST).varint(2);
            head.u8(Values.LONG).signed(replies.size()).u8(Values.BYTES).varint(bytes);
            ByteWriter out = CommonResults.begin(head.size() + bytes).raw(head.array(), 0, head.size());
            replies.forEach(reply -> reply.writeTo(out));
            return out.array();
        }
    }
}
