/**
 * Judges how long records waited, against what a fluid scheduler needs on the same links and cores.
 * It reads a scenario and its history, and knows nothing of how hubs and units control their flow.
 * docs/waits.md has the rules.
 */
@NullMarked
package muster.lab.wait;

import org.jspecify.annotations.NullMarked;
