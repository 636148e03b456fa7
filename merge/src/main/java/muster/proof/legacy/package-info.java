/**
 * The rules of doubt of Muster 0.2 and 0.3, which spec/frozen/ describes. They are frozen, and only
 * a full audit calls them, through {@link muster.proof.legacy.OldDoubts}.
 */
@NullMarked
package muster.proof.legacy;

import org.jspecify.annotations.NullMarked;
