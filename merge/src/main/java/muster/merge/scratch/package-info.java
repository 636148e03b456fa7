/** Lists and tables that can outgrow the heap, for work whose size is that of a log. */
@NullMarked
package muster.merge.scratch;

import org.jspecify.annotations.NullMarked;
