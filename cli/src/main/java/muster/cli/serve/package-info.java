/**
 * {@code muster unit}, with the routes of its API for apps and of its desk, and {@code device} for
 * its phones.
 */
@NullMarked
package muster.cli.serve;

import org.jspecify.annotations.NullMarked;
