package muster.io.tls;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Principal;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1Primitive;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERGeneralizedTime;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERUTCTime;
import org.jspecify.annotations.Nullable;

/**
 * Wraps an Ed25519 key in the X.509 certificate that TLS wants (RFC 8410), and unwraps one. Its
 * subject names the release, which even a node with other messages can then learn.
 */
final class Certificates {
  private static final byte[] PUBLIC_KEY_PREFIX =
      HexFormat.of().parseHex("302a300506032b6570032100");
  private static final int KEY_BYTES = 32;
  private static final Pattern NAME = Pattern.compile("CN=muster (\\d{1,4}(\\.\\d{1,4}){2})");

  private Certificates() {}

  /** The signed bytes start with a DER tag, so they cannot be taken for any Muster statement. */
  @SuppressWarnings("deprecation")
  static X509Certificate selfSigned(SigningKey key, String version)
      throws IOException, GeneralSecurityException {
    ASN1Encodable ed25519 = sequence(new ASN1ObjectIdentifier("1.3.101.112"));
    ASN1Encodable name =
        ASN1Primitive.fromByteArray(new X500Principal("CN=muster " + version).getEncoded());
    ASN1Encodable always =
        sequence(new DERUTCTime("700101000000Z"), new DERGeneralizedTime("99991231235959Z"));
    ASN1Encodable publicKey = sequence(ed25519, new DERBitString(key.verifyingKey().toArray()));
    DERSequence body = sequence(new ASN1Integer(1), ed25519, name, always, name, publicKey);
    DERBitString signature = new DERBitString(key.sign(body.getEncoded()).toArray());
    PublicKey jdkKey =
        KeyFactory.getInstance("Ed25519", "SunEC")
            .generatePublic(new X509EncodedKeySpec(publicKey.toASN1Primitive().getEncoded()));
    // The JDK's parser takes the key from the app's first provider, which its TLS may not know.
    return new org.bouncycastle.jce.provider.X509CertificateObject(
        org.bouncycastle.asn1.x509.Certificate.getInstance(sequence(body, ed25519, signature))) {
      private static final long serialVersionUID = 1;

      @Override
      public PublicKey getPublicKey() {
        return jdkKey;
      }
    };
  }

  /** Null if the certificate holds anything but an Ed25519 key. */
  static @Nullable VerifyingKey keyIn(Certificate certificate) {
    byte[] encoded = certificate.getPublicKey().getEncoded();
    int prefixBytes = PUBLIC_KEY_PREFIX.length;
    if (encoded.length != prefixBytes + KEY_BYTES
        || !Arrays.equals(encoded, 0, prefixBytes, PUBLIC_KEY_PREFIX, 0, prefixBytes)) {
      return null;
    }
    try {
      return VerifyingKey.of(Arrays.copyOfRange(encoded, prefixBytes, encoded.length));
    } catch (MalformedException _) {
      return null;
    }
  }

  /** The release that the subject names. Null if it names none: a stranger chooses this text. */
  static @Nullable String versionIn(Principal subject) {
    if (subject.getName().equals("CN=muster")) {
      return "0.1.0";
    }
    Matcher name = NAME.matcher(subject.getName());
    return name.matches() ? name.group(1) : null;
  }

  private static DERSequence sequence(ASN1Encodable... parts) {
    return new DERSequence(parts);
  }
}
