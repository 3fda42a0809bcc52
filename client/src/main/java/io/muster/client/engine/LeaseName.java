package io.muster.client.engine;

/** A lease that has been granted, to this client or to another. */
record LeaseName(String type, String object, long number) {
    CallBody call(String method) {
        return Operations.of(type, object, method, number);
    }

    @Override
    public String toString() {
        return "lease " + number + " of " + type + " '" + object + "'";
    }
}
