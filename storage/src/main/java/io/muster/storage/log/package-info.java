/** The write-ahead log and the snapshot files: writing them, and recovering from them. */
package io.muster.storage.log;
