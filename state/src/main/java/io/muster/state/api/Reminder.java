package io.muster.state.api;

/**
 * An operation that an overdue intent wants its primary to make. If the result is a list of lists of operations, those are
 * made too: each list's side by side, once the list before it has succeeded.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Reminder(long namespace, byte[] operation) {}
