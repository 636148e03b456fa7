package muster.lab.standin;

import muster.lab.report.Samples;

/**
 * How long the real hub took to sign for whole bundles, in milliseconds, less the way there and
 * back.
 *
 * @param clean those that no lost packet can have held up
 */
public record ReceiptWaits(Samples all, Samples clean) {
  public ReceiptWaits() {
    this(new Samples(), new Samples());
  }

  void add(double millis, boolean isClean) {
    all.add(millis);
    if (isClean) {
      clean.add(millis);
    }
  }

  public void addAll(ReceiptWaits others) {
    all.addAll(others.all);
    clean.addAll(others.clean);
  }
}
