/** The commands that move records by hand, {@code export} and {@code ingest}, with their files. */
@NullMarked
package muster.cli.transfer;

import org.jspecify.annotations.NullMarked;
