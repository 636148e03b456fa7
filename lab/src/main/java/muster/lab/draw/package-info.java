/**
 * Draws networks of unequal links, with a surge and faults on them, as scenario files. A draw is
 * kept only if its links can carry it, so that a collapse on it is never the network's fault.
 */
@NullMarked
package muster.lab.draw;

import org.jspecify.annotations.NullMarked;
