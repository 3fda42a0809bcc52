/** What the commands share: options, failures, and ways to ask a cluster. */
package io.muster.cli.common;
