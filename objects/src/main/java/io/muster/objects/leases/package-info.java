/** Queues and semaphores, which hand out their items and permits under leases that expire. */
package io.muster.objects.leases;
