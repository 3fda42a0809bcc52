/** An example for users: a random forest that many workers train with the public client. */
package io.muster.forest;
