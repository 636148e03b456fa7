package muster.hub.store;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.Head;
import muster.proof.log.Seal;

/** A seal without what a replay works out anyway. There is one for every run, so size matters. */
sealed interface PackedSeal {
  static PackedSeal of(Seal seal) {
    Head head = seal.head();
    return seal.size() == head.size() && head.keyChain().isEmpty()
        ? new AtHead(head.timeMillis(), head.signature())
        : new BelowHead(seal);
  }

  static PackedSeal read(Decoder in) {
    return in.bool() ? new AtHead(in.i64(), Signature.read(in)) : new BelowHead(Seal.read(in));
  }

  void write(Encoder out);

  Seal unpack(long unit, long size, Hash root);

  /** The usual case: the run ends at the head, whose size and root are therefore the branch's. */
  record AtHead(long timeMillis, Signature signature) implements PackedSeal {
    @Override
    public void write(Encoder out) {
      signature.write(out.bool(true).i64(timeMillis));
    }

    @Override
    public Seal unpack(long unit, long size, Hash root) {
      return Seal.of(new Head(unit, size, root, timeMillis, signature));
    }
  }

  /** The run stops short of the head, or that has the authority's chain of keys. */
  record BelowHead(Seal seal) implements PackedSeal {
    @Override
    public void write(Encoder out) {
      seal.write(out.bool(false));
    }

    @Override
    public Seal unpack(long unit, long size, Hash root) {
      return seal;
    }
  }
}
