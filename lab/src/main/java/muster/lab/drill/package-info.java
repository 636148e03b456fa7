/**
 * Drills that put coding and sampling to work on real hub processes, and print what they measure.
 */
@NullMarked
package muster.lab.drill;

import org.jspecify.annotations.NullMarked;
