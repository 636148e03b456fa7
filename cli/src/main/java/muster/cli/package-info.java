/**
 * The frame of the {@code muster} command: the list of commands, and errors that name their cause
 * and the way out. The commands are in the subpackages.
 */
@NullMarked
package muster.cli;

import org.jspecify.annotations.NullMarked;
