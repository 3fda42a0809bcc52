package io.muster.ext.deployed;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import org.jspecify.annotations.Nullable;

/** The code of a deployed jar. Nothing that it does is trusted to be the same on another replica. */
public interface Program {
    /** The state of an object that no call has changed. */
    @SuppressWarnings("MutablePublicArray")
    byte[] BLANK = {};

    /**
     * One attempt at a call.
     *
     * @param result null if the call has to wait
     * @param state the very array that was given, unless the call changed it
     * @param repeatable false if the attempt ran out of time, memory or stack, which another might not, or if a replica
     *     of the previous release might run it otherwise
     */
    record Run(byte @Nullable [] result, byte[] state, boolean repeatable, long nanos) {}

    /** This node cannot run any code just now, which says nothing about the call. */
    final class Unavailable extends RuntimeException {
        private static final long serialVersionUID = 1L;

        public Unavailable(String why) {
            super(why);
        }
    }

    /** Throws nothing but {@link Unavailable}. */
    Run run(String type, byte[] state, String method, ByteReader arguments);

    /** The same code for a cluster that has yet to raise its version. It stores only what release 0.6.0 would. */
    default Program beforeVersion7() {
        return this;
    }

    /** Likewise for release 0.7.0, whose replicas check its outcomes. */
    default Program beforeVersion8() {
        return this;
    }

    /** As every replica runs it under these rules. */
    default Program under(LogRules rules) {
        if (rules.restoresDeployedFieldsExactly()) {
            return this;
        }
        return rules.keepsKindsOfContainers() ? beforeVersion8() : beforeVersion7();
    }

    /** A program that fails every call. */
    static Program failing(String why) {
        return (type, state, method, arguments) -> new Run(Status.FAILED.result(why), state, false, 0);
    }
}
