/** The one measure of lag by which a hub that is short of CPU puts off work. */
@NullMarked
package muster.hub.pace;

import org.jspecify.annotations.NullMarked;
