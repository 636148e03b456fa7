/**
 * Writes records again where hubs can save them, as copies that name their originals: {@link
 * muster.client.carry.SuccessorCarry} at a revoked unit's successor, and {@link
 * muster.client.carry.Rewriter} at the end of the unit's own saved log.
 */
@NullMarked
package muster.client.carry;

import org.jspecify.annotations.NullMarked;
