/** A proxy that cuts the ways between nodes. */
package io.muster.faults.net;
