/**
 * Stand-ins for all the hubs of a scenario but one, so that one machine can put a real hub under a
 * whole cluster's load at real speed. They use the product's links, and store and check nothing.
 */
@NullMarked
package muster.lab.standin;

import org.jspecify.annotations.NullMarked;
