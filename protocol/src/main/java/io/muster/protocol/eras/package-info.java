/** Internal: how whoever has had answers from a group can tell that the group has since gone back in time. */
package io.muster.protocol.eras;
