/**
 * The commands that read from a hub and check what it says: {@code status}, {@code query}, {@code
 * prove}, {@code verify}, {@code decide} and {@code resolve}. Text for people leads with the value,
 * then gives the label, then the way out.
 */
@NullMarked
package muster.cli.read;

import org.jspecify.annotations.NullMarked;
