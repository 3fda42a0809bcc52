/** Brings folders of earlier releases up to date, before a node starts on them. */
package io.muster.node.compat;
