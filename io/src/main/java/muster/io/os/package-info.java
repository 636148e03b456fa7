/** What Muster asks of the operating system where the JDK has no call for it. */
@NullMarked
package muster.io.os;

import org.jspecify.annotations.NullMarked;
