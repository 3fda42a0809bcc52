/** What only the logs of earlier releases need. */
package io.muster.state.compat;
