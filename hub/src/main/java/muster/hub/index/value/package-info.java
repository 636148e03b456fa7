/** The value of one series: a sum, a {@code set} value, or its newest record. */
@NullMarked
package muster.hub.index.value;

import org.jspecify.annotations.NullMarked;
