package muster.client.datagram;
import java.nio.ByteBuffer;
/** Stands in for the real cipher: the model measures the network, and has no forgers. */
final class PacketCipher { static final int TAG_BYTES = 16; PacketCipher(byte[] s) {}
  void seal(ByteBuffer p) { p.limit(p.limit() + 16); } boolean open(ByteBuffer p) { p.limit(p.limit() - 16); return true; } }
