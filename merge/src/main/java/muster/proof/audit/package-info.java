/**
 * Tests a hub against a proof that the checker has found valid: that it holds the records, and that
 * they merge to the answers which it signed. {@link muster.proof.audit.Audit} is the way in.
 */
@NullMarked
package muster.proof.audit;

import org.jspecify.annotations.NullMarked;
