/** What deployed types need only to replay the logs of earlier releases. */
package io.muster.ext.compat;
