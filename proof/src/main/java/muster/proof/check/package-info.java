/**
 * The outside checker, which trusts only the cluster id. {@link muster.proof.check.Checker} judges
 * a proof file. It reads neither records nor answers, which {@code muster.proof.audit} does.
 */
@NullMarked
package muster.proof.check;

import org.jspecify.annotations.NullMarked;
