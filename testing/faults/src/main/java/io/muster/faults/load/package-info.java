/** The loads that run while faults strike. */
package io.muster.faults.load;
