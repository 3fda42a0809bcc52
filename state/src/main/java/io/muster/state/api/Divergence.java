package io.muster.state.api;

/** A replica ran a call of this version of a deployed type, and did not get what the primary had logged. */
public record Divergence(String type, long version, String method) {}
