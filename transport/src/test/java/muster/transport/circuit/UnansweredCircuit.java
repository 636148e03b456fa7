package muster.transport.circuit;

import java.util.function.IntConsumer;

/** A circuit with nobody at its other end. */
final class UnansweredCircuit implements Circuit.Listener {
  private UnansweredCircuit() {}

  /** {@code sent} is told the size of each packet. */
  static Circuit open(Endpoint endpoint, boolean betweenHubs, IntConsumer sent) {
    byte[] material = new byte[GcmProtection.MATERIAL_BYTES];
    endpoint.random.nextBytes(material);
    return endpoint.open(
        new Circuit.Setup(
            new GcmProtection(material, true),
            packet -> sent.accept(packet.limit()),
            packet -> sent.accept(packet.limit()),
            betweenHubs,
            1 << 20),
        new UnansweredCircuit(),
        0);
  }

  @Override
  public void received(TrafficClass trafficClass, byte[] message) {}

  @Override
  public void broken(String reason) {
    throw new AssertionError(reason);
  }
}
