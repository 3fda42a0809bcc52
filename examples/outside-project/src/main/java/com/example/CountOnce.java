package com.example;

import io.muster.client.Credentials;
import io.muster.client.Muster;

/** Adds 1 to a counter in the cluster at the given addresses, and prints the new value. */
public final class CountOnce {
    private CountOnce() {}

    public static void main(String[] arguments) {
        Muster.Builder builder = Muster.builder().addresses(arguments[0]);
        Credentials.fromEnvironment().ifPresent(builder::credentials);
        try (Muster muster = builder.connect()) {
            System.out.println(muster.counter("visits").addAndGet(1));
        }
    }
}
