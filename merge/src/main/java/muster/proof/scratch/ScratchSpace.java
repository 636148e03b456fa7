package muster.proof.scratch;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import muster.proof.crypto.Hash;

/** Hands out stretches of scratch memory by address. No address is 0. */
public final class ScratchSpace {
  private static final long FIRST_BLOCK_BYTES = 4 << 10;
  private static final long MAX_BLOCK_BYTES = 64 << 20;

  private final Scratch scratch;
  private final List<MemorySegment> blocks = new ArrayList<>();
  private long blockBytes;
  private long used;

  public ScratchSpace(Scratch scratch) {
    this.scratch = scratch;
  }

  /** The address of so many new bytes, to which an offset among them may be added. */
  public long reserve(int bytes) {
    if (used + bytes > blockBytes) {
      blockBytes = Math.max(bytes, Math.clamp(2 * blockBytes, FIRST_BLOCK_BYTES, MAX_BLOCK_BYTES));
      blocks.add(scratch.allocate(blockBytes));
      used = 0;
    }
    used += bytes;
    return ((long) blocks.size() << 32) + used - bytes;
  }

  /** Stores the bytes, and gives their address. */
  public long add(byte[] bytes) {
    long address = reserve(Long.BYTES + bytes.length);
    setLong(address, bytes.length);
    MemorySegment.copy(bytes, 0, block(address), JAVA_BYTE, offset(address) + 8L, bytes.length);
    return address;
  }

  public byte[] bytesAt(long address) {
    return block(address).asSlice(offset(address) + 8L, longAt(address)).toArray(JAVA_BYTE);
  }

  public long longAt(long address) {
    return block(address).get(JAVA_LONG_UNALIGNED, offset(address));
  }

  public void setLong(long address, long value) {
    block(address).set(JAVA_LONG_UNALIGNED, offset(address), value);
  }

  public Hash hashAt(long address) {
    return new Hash(
        longAt(address), longAt(address + 8), longAt(address + 16), longAt(address + 24));
  }

  public void setHash(long address, Hash hash) {
    setLong(address, hash.w0());
    setLong(address + 8, hash.w1());
    setLong(address + 16, hash.w2());
    setLong(address + 24, hash.w3());
  }

  private static long offset(long address) {
    return address & 0xffff_ffffL;
  }

  private MemorySegment block(long address) {
    return blocks.get((int) (address >>> 32) - 1);
  }
}
