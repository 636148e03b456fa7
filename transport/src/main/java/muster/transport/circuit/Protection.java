package muster.transport.circuit;

import java.nio.ByteBuffer;

/** Encrypts and authenticates the packets of one circuit. */
public interface Protection {
  /** Both ends work out the same one. Its first bit is set. */
  int circuitId();

  /** Encrypts in place what follows the header, and adds the tag. */
  void seal(ByteBuffer packet, long number);

  /** Decrypts in place and drops the tag. False if the other end did not seal it so. */
  boolean open(ByteBuffer packet, long number);
}
