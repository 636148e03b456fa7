package muster.lab.draw;

import muster.proof.roster.Quorum;

/**
 * A network of a few hubs that has room for its load, and one fault to get over.
 *
 * @param text a scenario file
 * @param quorum the fault budget to run it with
 */
public record SmallDraw(String name, String text, Quorum quorum) {
  /** One family and one seed always give the same draw. */
  public static SmallDraw of(FaultFamily family, long seed) {
    return new SmallDrawWriter(family, seed).write();
  }
}
