/** What a node adds to its groups through their one hook: Redis's commands and deployed types. */
package io.muster.ext;
