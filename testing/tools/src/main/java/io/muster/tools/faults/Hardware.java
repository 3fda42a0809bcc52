package io.muster.tools.faults;

/**
 * What a scenario's cluster is made of.
 *
 * @param zones over how many the nodes are dealt, or 0 to name none
 * @param proxied whether all traffic passes through proxies, so that it can be cut
 * @param diskMib the size of each node's own file system, or 0 to use the machine's
 */
record Hardware(int nodes, int zones, boolean proxied, int heapMib, int diskMib, int repairAfterSeconds) {
    static final Hardware THREE_NODES = new Hardware(3, 0, false, 1024, 0, 30);
    static final Hardware THREE_PROXIED = new Hardware(3, 0, true, 1024, 0, 30);
    static final Hardware THREE_ZONES = new Hardware(6, 3, true, 512, 0, 30);

    Hardware withNodes(int count) {
        return new Hardware(count, zones, proxied, heapMib, diskMib, repairAfterSeconds);
    }

    Hardware withHeapMib(int size) {
        return new Hardware(nodes, zones, proxied, size, diskMib, repairAfterSeconds);
    }

    Hardware withDiskMib(int size) {
        return new Hardware(nodes, zones, proxied, heapMib, size, repairAfterSeconds);
    }

    Hardware withRepairAfterSeconds(int seconds) {
        return new Hardware(nodes, zones, proxied, heapMib, diskMib, seconds);
    }
}
