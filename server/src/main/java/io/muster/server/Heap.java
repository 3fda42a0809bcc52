package io.muster.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.muster.objects.values.Footprint;
import java.lang.management.ManagementFactory;

/** How this JVM lays out its heap. */
final class Heap {
    private Heap() {}

    /** Under another collector than G1 the option is 0, and G1's smallest regions stay as a cautious guess. */
    static void configureFootprint() {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        long regionBytes =
                Long.parseLong(options.getVMOption("G1HeapRegionSize").getValue());
        if (regionBytes > 0) {
            Footprint.setRegionBytes(regionBytes);
        }
    }
}
