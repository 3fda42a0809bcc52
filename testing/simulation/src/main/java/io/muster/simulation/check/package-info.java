/** The history of calls, and the search for an order that explains it. */
package io.muster.simulation.check;
