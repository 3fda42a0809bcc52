/** The small types: counters, values and checkpoints. */
package io.muster.objects.simple;
