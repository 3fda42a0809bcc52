/** Sets of tasks, and the leases under which workers hold them. */
package io.muster.objects.tasks;
