/** What all commands share: exit codes, output for people or as JSON, failures, and the process. */
@NullMarked
package muster.cli.shell;

import org.jspecify.annotations.NullMarked;
