package muster.lab.timed;

/** A node's CPU time for each step. journal/timed-simulator.md says where each figure is from. */
enum Cost {
  /** A thread that was asleep starts to run. */
  WAKE(20_000),
  SIGN(12_000),
  VERIFY(43_000),
  /** One end of TLS, with its key exchange and certificates. */
  HANDSHAKE(700_000),
  PACKET_OUT(7_000),
  PACKET_IN(4_000),
  /** The protocol takes one event. */
  EVENT(10_000),
  /** The protocol adds one run to the replica, apart from its records. */
  RUN(8_000),
  RECORD_APPENDED(2_000),
  /** Parsing a record, and hashing it. */
  RECORD_HASHED(1_500),
  RECORD_READ(2_000),
  COMMIT(400_000),
  RECORD_COMMITTED(3_000),
  /** The index, sampling and the garbage collector, which may lag a little. */
  RECORD_UPKEEP(24_000),
  PROOF_BYTE(30),
  /** Encoding a proof for a reader, and sending it. */
  REPLY_BYTE(25),
  /** Taking a request, and signing the reply. */
  READ(400_000);

  final long nanos;

  Cost(long nanos) {
    this.nanos = nanos;
  }
}
