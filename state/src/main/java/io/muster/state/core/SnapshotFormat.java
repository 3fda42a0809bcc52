package io.muster.state.core;

import io.muster.protocol.ByteReader;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Versions;

/**
 * A snapshot's layout. A chunk is the {@link GroupClocks#version}, its own index and whole entries, each of which starts with a tag. Objects
 * and clients stand alone and come in any order; the entries that continue one follow it directly.
 */
public final class SnapshotFormat {

    private static final int OLDEST_VERSION = 1;

    public static final int FIRST_WITH_TIMES = 7;

    /** A chunk ends with the first entry that takes it past this. */
    public static final int CHUNK_BYTES = 16 << 10;

    /** First: start, end, clocks, dropped and sealed generations. */
    public static final int HEADER = 1;

    /** Generation, type, name. */
    public static final int OBJECT = 2;

    /** A 32-bit length and a part of the object's own state. */
    public static final int PART = 3;

    /** Number, time. */
    public static final int TIMER = 4;

    /** Number, limit plus one or zero, kind, and for a recorded call its client's name and sequence number. */
    public static final int WAITER = 5;

    /** Generation, kind, name, floor, stamp, when touched, when to review. */
    public static final int CLIENT = 6;

    /** Sequence number, fingerprint, slot, form, and a value or a result's position plus one, or zero and its bytes. */
    public static final int RECORD = 7;

    public static final int END = 8;

    /** Straight after the header: a deployed type's name, version, jar, methods and what it is fenced for. */
    public static final int TYPE = 9;

    /** After the types: how far a backup's pause or a restore has come. */
    public static final int GATE = 10;

    /** After the gate: the bytes that calls have been charged. */
    public static final int CHARGED = 11;

    /** Before any object, if there are any: the generations that are over their quotas. */
    public static final int OVER_QUOTA = 12;

    /** Before any object, unless it is zero: {@link GroupClocks#retiredNumber}. */
    public static final int RETIRED_NUMBER = 13;

    /** After {@link #CHARGED}, with nothing in it: {@link GroupClocks#overdrawn} is set. */
    public static final int OVERDRAWN = 14;

    /** Before any object, unless it is zero: {@link GroupClocks#faults}. */
    public static final int FAULTS = 21;

    /** After a client, if it has any: its replaced withdrawals. */
    public static final int WITHDRAWALS = 22;

    /** Before any object, if there are any: the generations that have gone back in time. */
    public static final int GONE_BACK = 30;

    /** Before any object, for each generation that has been reopened: its number, and the cluster time of that. */
    public static final int REOPENED = 31;

    /** Before any object, unless it is 0: {@link GroupClocks#era}. */
    public static final int ERA = 32;

    /** After a record whose result's bytes are empty: a 32-bit length, a piece of that result, and whether it is the last. */
    public static final int RESULT_PIECE = 40;

    /** Before any object, unless all have plenty: {@link GroupClocks#quotaRoom}. */
    public static final int QUOTA_ROOM = 41;

    /** Before any object, since version 7: what monitoring knows of rounds. Replicas differ in it, so the digest leaves it out. */
    public static final int TIMES = 50;

    private SnapshotFormat() {}

    /** Checks how a chunk starts, and returns its version. Its entries follow. */
    public static int open(ByteReader in, int index) {
        long version = in.varint();
        if (version < OLDEST_VERSION || version > Versions.CURRENT) {
            throw new MalformedException(
                    "the snapshot has format " + version + ", but this build reads formats up to " + Versions.CURRENT);
        }
        require(in.varint() == index, "a chunk is missing or out of order");
        return (int) version;
    }

    public static long readNumber(ByteReader in) {
        long number = in.varint();
        require(number >= 0, "a number is out of range");
        return number;
    }

    public static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedException("not a group's snapshot: " + otherwise);
        }
    }
}
