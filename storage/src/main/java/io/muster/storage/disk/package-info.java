/** Folders of files: real ones, and the check that nobody else changes them. */
package io.muster.storage.disk;
