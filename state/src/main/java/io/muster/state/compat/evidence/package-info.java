/** What a replay or an upgrade can learn from the logs of earlier releases. */
package io.muster.state.compat.evidence;
