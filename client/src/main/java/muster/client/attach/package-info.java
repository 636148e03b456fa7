/** The files that a unit's records name, from when they are added until they are saved. */
@NullMarked
package muster.client.attach;

import org.jspecify.annotations.NullMarked;
