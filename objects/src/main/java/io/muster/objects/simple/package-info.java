/** The small types: counters, values, queues, semaphores and checkpoints. */
package io.muster.objects.simple;
