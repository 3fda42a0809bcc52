/** Checks a record of calls against the promises. */
package io.muster.faults.check;
