/** The objects at which workers meet: barriers, allreduces and latches. */
package io.muster.objects.rendezvous;
