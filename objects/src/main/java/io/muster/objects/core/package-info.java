/** What an object type implements, and the helpers that all types share. */
package io.muster.objects.core;
