package io.muster.state.api;

/** A busy object, with an estimate of the calls that it got. */
public record HotObject(long namespace, String type, String name, long calls) {}
