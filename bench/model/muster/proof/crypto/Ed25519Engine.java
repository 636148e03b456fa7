package muster.proof.crypto;
/** Stands in for the real engine: the model measures the network, and has no liars. */
interface Ed25519Engine {
  interface Signer { byte[] sign(byte[] message); }
  interface Verifier { boolean verifies(byte[] message, byte[] signature); }
  Signer signer(byte[] seed);
  Verifier verifier(byte[] key);
  static Ed25519Engine fastest() {
    return new Ed25519Engine() {
      public Signer signer(byte[] s) { return m -> new byte[64]; }
      public Verifier verifier(byte[] k) { return (m, s) -> true; }
    };
  }
}
