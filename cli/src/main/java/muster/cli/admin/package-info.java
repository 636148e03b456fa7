/**
 * The administrator's commands: {@code keygen}, {@code roster}, {@code join}, {@code token} and
 * {@code erase}. No private key leaves the machine that made it, and the authority needs no
 * network.
 */
@NullMarked
package muster.cli.admin;

import org.jspecify.annotations.NullMarked;
