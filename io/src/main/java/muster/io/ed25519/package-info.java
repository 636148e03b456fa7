/**
 * Checks several Ed25519 signatures at once, one in each lane of the processor's vectors, with a
 * table of multiples for each key. It only verifies, so it handles no secret. {@link
 * muster.io.ed25519.FastSignatures} turns it on, and journal/signatures-in-lanes.md has the bounds
 * on which its arithmetic rests.
 */
@NullMarked
package muster.io.ed25519;

import org.jspecify.annotations.NullMarked;
