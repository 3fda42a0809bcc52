package io.muster.simulation.cluster;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Forecast;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.objects.rendezvous.RefusedParty;
import io.muster.protocol.ByteReader;
import io.muster.simulation.check.Shortage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The real allreduce, which also tells the simulator what it does for want of room. No caller need ever hear of that. */
final class WatchedAllreduces {
    private final DeclaredType type = new DeclaredType(
            LiveAllreduce.TYPE.name(), Watched::new, LiveAllreduce.TYPE.methods(), LiveAllreduce.TYPE.combiner());

    private final List<Shortage> seen = new ArrayList<>();

    ObjectType inPlaceOf(ObjectType builtIn) {
        return builtIn.name().equals(type.name()) ? type : builtIn;
    }

    /** Those since this was last called. */
    List<Shortage> takeShortages() {
        List<Shortage> taken = List.copyOf(seen);
        seen.clear();
        return taken;
    }

    private final class Watched implements LiveObject, LiveObject.Collective, Forecast.Source {
        private final LiveAllreduce real = new LiveAllreduce();

        @Override
        public ObjectType type() {
            return type;
        }

        @Override
        public void apply(Invocation call) {
            if (call.method().equals("fail")) {
                noteRefusal(call.arguments().duplicate());
            }
            long forgotten = real.forgottenBytes();
            long bytes = real.bytes();
            real.apply(call);
            noteForgetting(forgotten, bytes, call);
        }

        @Override
        public @Nullable BitSet countedParties(long round, int termsHash) {
            return real.countedParties(round, termsHash);
        }

        @Override
        public long bytesOfRound(ByteReader arguments) {
            return real.bytesOfRound(arguments);
        }

        @Override
        public long keptTotalsBytes() {
            return real.keptTotalsBytes();
        }

        @Override
        public boolean onRefusal(ByteReader arguments, String cause, Context context) {
            ByteReader unread = arguments.duplicate();
            long forgotten = real.forgottenBytes();
            long bytes = real.bytes();
            boolean failedRound = real.onRefusal(arguments, cause, context);
            if (failedRound) {
                noteRefusal(unread);
                noteForgetting(forgotten, bytes, context);
            }
            return failedRound;
        }

        private void noteRefusal(ByteReader arguments) {
            RefusedParty refused = RefusedParty.read(arguments);
            if (refused != null) {
                seen.add(new Shortage.Refusal(refused.party(), refused.round()));
            }
        }

        /** With room for all that it held before and holds now, it had no reason to forget, and the history must fail. */
        private void noteForgetting(long forgottenBefore, long bytesBefore, Context context) {
            if (real.forgottenBytes() > forgottenBefore && context.freeBytes() < bytesBefore + real.bytes()) {
                seen.add(new Shortage.Forgetting(real.oldestKept()));
            }
        }

        @Override
        public Forecast forecast(LogRules rules) {
            return real.forecast(rules);
        }

        @Override
        public boolean withdraw(long waiter, Context context) {
            return real.withdraw(waiter, context);
        }

        @Override
        public boolean renumber(long waiter, long newNumber) {
            return real.renumber(waiter, newNumber);
        }

        @Override
        public Saved save() {
            return real.save();
        }

        @Override
        public void restore(ByteReader part) {
            real.restore(part);
        }

        @Override
        public ToLongFunction<ByteReader> partWeigher() {
            return real.partWeigher();
        }

        @Override
        public long bytes() {
            return real.bytes();
        }
    }
}
