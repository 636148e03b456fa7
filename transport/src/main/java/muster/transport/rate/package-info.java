/** Measuring a rate, and keeping to one. */
@NullMarked
package muster.transport.rate;

import org.jspecify.annotations.NullMarked;
