/**
 * Adds up calls such as merges in piles at their home nodes. A pile stays open until it is sent or its primary pulls it,
 * and the primary logs the sum of what it has pulled. Each call's header travels beside the total, so every call still gets
 * its own record and reply. Nothing here bears on safety: a total that is lost or comes twice only costs time.
 */
package io.muster.node.combine;
