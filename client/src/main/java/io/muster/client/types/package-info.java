/** What a user needs to write an object type. */
package io.muster.client.types;
