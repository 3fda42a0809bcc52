/** The built-in object types. They know nothing of replication, and behave the same on every replica. */
package io.muster.objects;
