package io.muster.bench.store;

import java.util.List;
import java.util.function.ToIntFunction;

/** The nodes' addresses, and for an object's name the index of its primary's. */
public record Routes(List<String> addresses, ToIntFunction<String> primaryOf) {}
