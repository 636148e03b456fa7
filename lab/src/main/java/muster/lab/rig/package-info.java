/**
 * One machine's part of a real run: which nodes it carries, on which cores and in which folders,
 * and what its hubs have used.
 */
@NullMarked
package muster.lab.rig;

import org.jspecify.annotations.NullMarked;
