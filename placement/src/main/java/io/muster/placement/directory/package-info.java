/** The directory's objects, which hold the map and the namespaces, and the calls that nodes make to them. */
package io.muster.placement.directory;
