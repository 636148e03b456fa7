/**
 * The commands that write through a unit. Input is checked whole into a {@link
 * muster.cli.write.Spool}; a {@link muster.cli.write.Submitter} then queues it, in this process or
 * through a running {@code muster unit}, and waits for it to be saved.
 */
@NullMarked
package muster.cli.write;

import org.jspecify.annotations.NullMarked;
