/** What a set of tasks needs only to replay the logs of earlier releases. */
package io.muster.objects.tasks.compat;
