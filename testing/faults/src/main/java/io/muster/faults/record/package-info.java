/** Records what clients send and get back. */
package io.muster.faults.record;
