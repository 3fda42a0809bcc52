package io.muster.tools.faults;

/**
 * What a scenario's cluster is made of.
 *
 * @param proxied whether all traffic passes through proxies, so that it can be cut
 * @param diskMib the size of each node's own file system, or 0 to use the machine's
 */
record Hardware(int nodes, boolean proxied, int heapMib, int diskMib, int repairAfterSeconds) {
    static final Hardware THREE_NODES = new Hardware(3, false, 1024, 0, 30);
    static final Hardware THREE_PROXIED = new Hardware(3, true, 1024, 0, 30);

    Hardware withNodes(int count) {
        return new Hardware(count, proxied, heapMib, diskMib, repairAfterSeconds);
    }

    Hardware withHeapMib(int size) {
        return new Hardware(nodes, proxied, size, diskMib, repairAfterSeconds);
    }

    Hardware withDiskMib(int size) {
        return new Hardware(nodes, proxied, heapMib, size, repairAfterSeconds);
    }

    Hardware withRepairAfterSeconds(int seconds) {
        return new Hardware(nodes, proxied, heapMib, diskMib, seconds);
    }
}
