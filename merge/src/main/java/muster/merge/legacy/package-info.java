/**
 * The rules of doubt of Muster 0.2 and 0.3, which docs/old-doubts.md describes. They are frozen,
 * and only a full audit calls them, through {@link muster.merge.legacy.OldDoubts}.
 */
@NullMarked
package muster.merge.legacy;

import org.jspecify.annotations.NullMarked;
