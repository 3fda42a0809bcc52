package io.muster.client.engine;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Values;

/** What a method does, as far as numbering and resuming its calls depend on that. */
enum Nature {
    /** Also any method that the client knows nothing about. */
    CHANGE,
    READ,
    /** Waits, and changes nothing. */
    WATCH,
    ARRIVAL,
    /** Counts once however often it is made, and is never withdrawn. */
    NAMED_ARRIVAL,
    TAKE,
    ACQUIRE,
    RENEW,
    RELEASE,
    DELETE;

    static Nature of(byte[] operation) {
        ByteReader in = new ByteReader(operation);
        String method = typeAndMethod(in);
        return switch (method) {
            case "counter get",
                    "map get",
                    "map size",
                    "map all",
                    "map page",
                    "map keys",
                    "latch count",
                    "barrier status",
                    "allreduce status",
                    "tasks status",
                    "value get",
                    "queue size",
                    "queue peek",
                    "semaphore available",
                    "checkpoint get" -> READ;
            case "value await", "latch await", "barrier await-round", "allreduce total", "tasks await" -> WATCH;
            case "barrier await" -> namesParty(in) ? NAMED_ARRIVAL : ARRIVAL;
            case "allreduce reduce", "allreduce allgather", "allreduce broadcast" -> NAMED_ARRIVAL;
            case "tasks claim" -> WATCH;
            case "tasks stage", "tasks finish" -> NAMED_ARRIVAL;
            case "queue take" -> TAKE;
            case "semaphore acquire" -> ACQUIRE;
            case "semaphore renew" -> RENEW;
            case "semaphore release" -> RELEASE;
            default -> method.endsWith(" delete") ? DELETE : CHANGE;
        };
    }

    /** Whether it may wait for something that it would then take from other clients. */
    static boolean takes(byte[] operation) {
        return switch (typeAndMethod(new ByteReader(operation))) {
            case "queue take", "semaphore acquire", "semaphore reacquire" -> true;
            default -> false;
        };
    }

    /** Whether it acts on a lease, which must be possible wherever the client stands in its program. */
    boolean actsOnLease() {
        return this == RENEW || this == RELEASE;
    }

    /** Whether making it twice is the same as making it once. */
    boolean isRepeatable() {
        return this == WATCH || this == NAMED_ARRIVAL;
    }

    private static String typeAndMethod(ByteReader operation) {
        String type = operation.text();
        operation.skip(operation.count());
        return type + " " + operation.text();
    }

    private static boolean namesParty(ByteReader arguments) {
        if (arguments.hasMore()) {
            Values.read(arguments);
        }
        return arguments.hasMore() && Values.read(arguments) != null;
    }
}
