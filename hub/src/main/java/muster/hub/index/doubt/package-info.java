/** The doubts of one series. {@code DoubtReader} gathers them, cause by cause. */
@NullMarked
package muster.hub.index.doubt;

import org.jspecify.annotations.NullMarked;
