/** Lists and tables that can outgrow the heap, for work whose size is that of a log. */
@NullMarked
package muster.proof.scratch;

import org.jspecify.annotations.NullMarked;
