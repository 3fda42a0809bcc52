package io.muster.client.engine.leases;

/** Those leases on one object that end together if their client dies: a worker's, or all whose keys begin with the id. */
public record LeaseHolder(String type, String object, long id) {
    /** Is told as each lease begins and ends. */
    public interface Register {
        void add(LeaseHolder holder);

        void remove(LeaseHolder holder);
    }
}
